# H50: two shards count on the same slabs, and neither commits again

## How it showed

Seed 20253 of the wide model's squeezed form ended with no free slab on a node that was half full. A restart did not cure it.

## Cause

No [leap](H1-a-store-deadlocks-on-space.md) can skip the frames before one with data. Each of two shards had ten slabs' worth of records waiting, saw twenty slabs free, and added data.
The second had not yet heard of the first. Together they took the slabs that were kept for leaps.

## Fix

A log takes data only while its waiting records need at most two slabs that the pool has not counted. What a stale view can then cost is within the second leap that each shard has in reserve.

By reading, a direct write that fails is still logged again behind any number of records.

## Test

`two_shards_do_not_take_writes_behind_more_records_than_the_pool_has_slabs_for`, which fails without the fix.

## Cost

Writes wait outside the log, and not in it, behind a backlog of over two slabs of records.

## Review

A tester read it, and found no way for the new wait to last: only data waits, and the records ahead of it need none. Two runs on nearly full nodes did not hang. The backlog itself was not staged.

A tester ran 3 million trims and writes in batches of 600 on half-full nodes of 256 MiB with three shards, while each node's drive in turn was 4 s late. No batch waited over 3 s, and the data matched a model with each node down. It is not known whether the backlog of records was reached.
