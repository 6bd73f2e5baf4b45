# W232: the only node that a filling clone could read from was let stop

A tester of the fixes found it. 0.2.0 has it too.

## How it showed

A clone's nodes reached only its origin's target. `node can-stop` and `node drain` let that node stop, and reads of the clone's unfilled blocks then hung (D8).

## Cause

The fix of [W215](W215-a-drain-strands-a-host.md) tested the links of hosts that read a volume, and not those of clones.

## Fix

Each shard of a filling clone is tested as a host is, unless its own node may stop. Any of them may become the clone's target, so one that would be stranded is enough to refuse.

Before version 20 there are no probes: see [W231](W231-no-probes-before-finalising.md).

## Tests

`racks::the_only_node_that_a_filling_clone_reaches_may_not_stop`.

## Cost

A check reads each filling clone's row, and probes its links. No format changes.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
