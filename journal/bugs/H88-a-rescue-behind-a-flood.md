# H88: a rescue behind a flood of records took the slabs that leaps need

## How it showed

Both shards of a node stopped committing for good. Seed 18 of the store's squeezed model found it, once [early direct writes](../early-direct-writes.md) had shifted its draws. By reading, d2047c4 has it too.

## Cause

While a commit hangs, records without data pile up behind it, and a [leap](H1-a-store-deadlocks-on-space.md) is meant to skip them.
Then one of the commit's direct writes failed. Its data was logged again, behind that pile. No leap can skip data, so the pool was committed to all 18 segments, and had none left to leap with.

## Fix

A failed direct write is logged again only if the records before it are few, or the pool can spare their slabs. Otherwise it is tried again in place.

## Tests

`a_direct_write_that_fails_behind_more_records_than_there_is_room_for_is_still_committed`.

## Cost

Behind such a pile, the shard commits nothing for as long as that unit refuses writes. A restart drops the pile.
A write-off still logs the unapplied writes of its drive again, whatever lies before them. That is from reading, and no seed has met it.
