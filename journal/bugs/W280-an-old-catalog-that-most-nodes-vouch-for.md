# W280: an old catalog answers calls if most nodes have no later mark

It is what the fix of [W5](W5-old-catalog-closes-disks.md) left, and the same review found it.

## How it showed

A controller's whole machine is restored. Most nodes are up, and each has been down since the backup, or lost power within a minute of it. If the machine went back with its memory, one such node is enough.
The catalog then answers calls until a node or a log contradicts it (O6). A snapshot that was taken since the backup gets 404.

## Cause

A node saved the catalog's mark once a minute, and a call waited for no node to save it. And a majority of the nodes need not include one that has seen the last calls.

## Fix

- From version 21, a changing call is answered once nodes in two racks have flushed the mark, in a small file of its own. A move waits for that too. A node keeps a mark for each of the last 32 runs, since those of different controllers have no order.
- A controller that may be restored needs marks from all racks but one, or a peer that uses the catalog, or `catalog trust`. So it hears one of those two. This half works at any version.

Two racks is the most that a call can ask for, since a volume's majority has no more.

| Rejected | Why |
| --- | --- |
| The mark in each record that a controller logs | It needs no flush of its own. But a deleted volume takes its log along, and many calls change no log. Some log first, and would carry a mark from before their commit. The controller would also have to wait until every shard had read its logs |
| A majority of the nodes flushes each mark | Calls must go on while most nodes are down, which is just when the others go stale |
| Nodes save each new mark at once | That costs a flush a second on every node, and still trails the answer |
| A rebooted controller rebuilds its catalog if the nodes have rebooted too | A rebuild needs every node, so each power cut that killed one would need an expulsion |
| A call fails unless two racks have flushed | Revocations, expulsions and salvages are needed when only one is up |

## Tests

`a_catalog_from_just_before_a_power_cut_answers_no_call`, and `a_restored_controller_waits_for_a_witness_of_its_last_call_though_most_nodes_are_up`, on disks that lose what is not flushed. `a_controller_that_may_be_restored_hears_a_witness_of_every_call` tries every set of nodes in four layouts.

## Cost

A changing call takes one more round trip and a flush of a node's `data` folder. Calls that come together share those.
A controller that reboots with no working peer, while nodes of two racks are down, needs `catalog trust`. Before, it needed that only with half of the nodes down.

## What is left

- A call that was answered while fewer than two racks were up has one witness, or none.
- A machine that goes back with its memory does not know that it has stopped. It answers until it hears a witness.

## What a tester found

Three controllers and their etcd went back to just before a call, after a power cut that left one node off. The catalog was found out each time, also when the call was repeated at a second controller. 0.3.0 took it for current.
With one node paused, down, or unable to flush its mark, no call or step of a migration took over 0.5 s.
When no two racks could flush, a call was confirmed all the same, and `status` said nothing: [W540](W540-a-call-with-no-witness.md).
