# W280: an old catalog answers calls if most nodes have no later mark

This bug is open. It is what the fix of [W5](W5-old-catalog-closes-disks.md) leaves, and the same review found it.

## How it shows

A controller's whole machine is restored. Most nodes are up, and each has been down since the backup, or lost power within a minute of it. If the machine went back with its memory, one such node is enough.
The catalog then answers calls until a node or a log contradicts it (O6). A snapshot that was taken since the backup gets 404.

## Cause

A node saves the catalog's mark once a minute, and a call waits for no node to save it.

## Options

- Every call could wait until a majority has flushed its mark. That was not built. It puts a flush on most nodes into each call, and calls must go on while most nodes are down.
- A rebooted controller could rebuild its catalog whenever the nodes have rebooted too. A rebuild needs every node, so each power cut that killed one would need an expulsion.
- Nodes could save each new mark at once. That would cut the minute to about a second, for a flush a second on every node of a busy cluster. It would not help where the nodes have been down since the backup, so it was not built.

No check at the start alone can close it. In the test, the catalog and every saved mark are just as a power cut at the moment of the backup would have left them. Only the volumes' logs differ.

## Tests

`a_catalog_from_just_before_a_power_cut_answers_no_call`.
