# Emulated drives

**Status:** current.

## Problem

A real node has a dozen NVMe drives, and far more metadata than its caches hold. Our machines have one virtual disk, whose speed drifts, and the benchmark's volumes are small.
So no figure showed whether a node uses all its drives, or how it fares at a drive's limit.

## Options

| Option | Verdict |
| --- | --- |
| `null_blk`, `dm-delay` or a cgroup's `io.max` | They need root and a kernel that has them, and a block device for each drive |
| The simulator's disks | They have no real CPU, threads or network |
| **The node holds back each operation's end until a model drive would have finished it** | Chosen. All else is the real node, over folders in memory |

## Decision

A drive is one queue that all shards share ([`drive/rating.rs`](../crates/store/src/drive/rating.rs)). An operation occupies it for its bytes over the bandwidth, or for one over the IOPS if that is longer.
The latency comes on top, and overlaps. Three nodes with one drive of 1,000 IOPS each, offered 4,000 reads a second, served 2,995.

The model leaves out what is peculiar to flash: garbage collection, reads that are quicker than writes, and small operations that pass large ones inside the drive.
A run's CPU includes one more wake-up for each timer that rings, so compare CPU only between runs on the same rig.

## What went wrong

The fault that slows a drive had a timer already, but each operation woke its thread twice, and each drive of each shard had such a thread. A queue now has one `timerfd`.
