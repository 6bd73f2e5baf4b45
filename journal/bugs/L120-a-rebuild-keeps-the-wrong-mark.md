# L120: a rebuild of the catalog drops the mark that would tell an old disk

## Status

Fixed with L85.

## How it showed

In the simulator, while [L85](L85-an-old-disk-that-nobody-remembers.md) was reproduced. It is that story with only node 0 emptied, so other nodes still remember how far the disk had come.
The old disk meets node 2 before the rebuild. Two targets then serve the volume in one epoch. It has not been run on real processes.

## Cause

A rebuild keeps only the highest mark of each disk (`plan/rebuild/mod.rs`). Node 2 has one from the old disk's new run, which outranks the evidence.
L71 was the same mistake among peers.

## Fix

L85's: no mark is needed to keep such a replica from going on. The rebuild still keeps only the highest, and the peers that have the evidence still condemn the disk when they meet it.

## Tests

`a_rebuilt_catalog_tells_an_old_disk_that_has_met_the_laggard`, and `an_old_disk_that_is_still_placed…`.

## What a tester of the fix found

Reboots beside an emptied or old disk served within 2 s, with 3,000 volumes, in a move, and with mixed releases. The exception is T80. The two histories were not run on real processes.
