# L120: a rebuild of the catalog drops the mark that would tell an old disk

## Status

Open. No fix has been tried.

## How it showed

In the simulator, while [L85](L85-an-old-disk-that-nobody-remembers.md) was reproduced. It is that story with only node 0 emptied, so other nodes still remember how far the disk had come.
The old disk meets node 2 before the rebuild. Two targets then serve the volume in one epoch. It has not been run on real processes.

## Cause

A rebuild keeps only the highest mark of each disk (`plan/rebuild/mod.rs`). Node 2 has one from the old disk's new run, which outranks the evidence.
L71 was the same mistake among peers.

## Fix

Untried: L85's, or keep the highest mark of each run, and show the disk all of them before vouching for it. That changes a row and a message.
Leaving out the present run's marks would not do, since the old disk may have started twice.

## Tests

`a_rebuilt_catalog_tells_an_old_disk_that_has_met_the_laggard`. It passes if the disk meets no node before the rebuild.
