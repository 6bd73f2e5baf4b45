# H530: overwrites take an exhausted node's last slabs, and it commits no more

## How it showed

With [loose blocks](../loose-blocks.md), the simulator's `trims_of_sectors_that_a_full_follower_lacks_are_answered` sent an exhausted follower a thousand edges that were overwrites.
It then could not flush its vote, and the volume had no target. The cause is older, and needs no snapshot.

## Cause

An exhausted store takes the edges of trims while write-back has no debt, and a segment that write-back has failed to empty is no debt. A segment stays for a second
if it has an entry that is not applied yet, and there is no room to log that again. In a stream of edges every segment ends with one.
So the log took a slab for each, at full speed, until not even an emergency checkpoint had room.

## Fix

While no slab is spare, write-back tries those segments again whenever the log begins another, and writes wait for that.

## Tests

`a_stream_of_overwrites_leaves_an_exhausted_store_able_to_commit`, and that scenario.

## What a tester found

It was not attacked by itself. Runs of overwrites and trims of sectors on full nodes, with crashes and power cuts, left no volume without a target.
