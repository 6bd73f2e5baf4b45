# W155: a fragmented node with small drives counts as full once it loses one

## How it showed

A tester of the store suspected it by reading. A store with 32 shards on two drives of 512 MiB was filled, and seven units in eight were trimmed. One drive was then written off. The node was a quarter full, and counted as exhausted.
With 4 or 16 shards on those drives it had ample room. It has not been tried on real processes.

## Cause

Logs need whole slabs: six for each shard, and three more. Homes were never moved together, so a node that was once full may have only those that it kept free then.
That is 8% of its capacity, or eight for each shard if that is more, shared among its drives. So, by reckoning, the drives that are left must come to under 600 MiB for each shard.

## Fix

While the logs lack whole slabs for their floors, the pool names the emptiest slabs, and each shard moves its homes out of them (`compaction.rs`).
A home is read and verified, written to a free unit of the same drive, and flushed. The move is recorded only if the index still says the same of that unit.

Two other ways were rejected. A drain's moves go through the log, which has no room just then. To keep enough free slabs on every drive would double the reserve of the smallest nodes.

A slab that has a page or a damaged block is not emptied. Others are chosen in its place.

## Tests

`a_fragmented_node_with_many_shards_has_room_without_a_drive` fails without the fix. `a_home_that_is_overwritten_while_it_moves_keeps_the_new_data` and `a_home_whose_move_fails_stays_where_it_was` guard the moves.
The first of those fails if the last check is left out.

## Cost

No format has changed. Only a node that is short of whole slabs moves anything.

## What a tester of the fix found

A fragmented node of 16 shards lost a drive, and moved about 3,000 blocks under overwrites and 16 power cuts. Its data was right, also back on 0.2.0.
