# W155: a fragmented node with small drives counts as full once it loses one

This bug is open. It loses no data.

## How it showed

A tester of the store suspected it by reading. A store with 32 shards on two drives of 512 MiB was filled, and seven units in eight were trimmed. One drive was then written off. The node was a quarter full, and counted as exhausted.
With 4 or 16 shards on those drives it had ample room. It has not been tried on real processes.

## Cause

Logs need whole slabs: six for each shard, and three more. Homes are never moved together, so a node that was once full may have only those that it kept free then.
That is 8% of its capacity, or eight for each shard if that is more, shared among its drives. So, by reckoning, the drives that are left must come to under 600 MiB for each shard.

## Options

- Empty the slabs that have the fewest units, as a drain does. That is the cure. Moving a unit takes room in the log, so it must begin before the slabs run out. It was not built, for want of time.
- Keep enough free slabs on every drive. That would take up to twice the reserve, on just the nodes that are smallest.

## Tests

`a_fragmented_node_with_many_shards_has_room_without_a_drive` is expected to fail. The test before it has its controls.
