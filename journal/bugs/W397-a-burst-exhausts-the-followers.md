# W397: a burst exhausts followers that are fuller than their target

## Status

Open. It loses no data.

## How it showed

A tester of full nodes found it. It is what the fix of [W396](W396-a-burst-exhausts-all-nodes.md) leaves.

The target had 800 MiB. Its followers had 400 MiB, and were 88% full. A guest wrote 4 KiB to each 64 KiB, at a depth of 512. The followers ended at 96%, and another volume's overwrites got ENOSPC (D17). With equal nodes there was no error. Large nodes were not tried.

## Cause

`Shortage::has_room` asks the target's own store, but knows its followers' room only from heartbeats.

## Fix

None was tried. A heartbeat at each change of a shard's `Space` would narrow the gap.

## Tests

`a_burst_of_scattered_writes_leaves_room_on_followers_that_are_fuller_than_their_target` is expected to fail.
