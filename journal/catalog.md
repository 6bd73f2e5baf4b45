# The catalog: get, range and swap, over etcd or an embedded store

**Status:** current.

## Problem

The catalog must hold 400,000 volumes and take a thousand migrations a second, on Debian's etcd 3.4 or with no other service at all. And the build should need only Rust and gcc.

## Options

### Reaching etcd

`etcd-client` runs `protoc` in its build script. The first version (17f894e) used etcd's JSON gateway instead. The second declares the few messages of one gRPC call with `prost`.

**Measured** with `crates/api/examples/control_load.rs`: 12 nodes, 60 hosts, 40,000 volumes and 15,000
VMs as real processes. One run each, with all data on tmpfs, so flushes were free; but on 32 cores
with a load average of 65 to 90 from other work. The CPU times are the steadier figures.

| | redb, 1 controller | etcd by JSON, 3 and 3 | etcd by gRPC, 3 and 3 |
| --- | --- | --- | --- |
| Create and attach the fleet | 16.8 s | 44.3 s | 27.0 s |
| Whole migrations a second | 1,573 | 326 | 625 |
| 8,000 reports and 3,000 migrations at once | 4.8 s | 13.0 s | 6.2 s |
| CPU of the controllers, in all | 40 s | 80 s | 70 s |
| CPU of etcd, in all | | 271 s | 146 s |

On separate machines, with TLS and real flushes, the last did 1,632 migrations a second. Seven round trips for nine, with three batches under way at once, gave 1,379, and was dropped. That build did 1,454
while etcd's leader was stopped and a controller killed, and none failed. Starting each controller on another member of etcd changed nothing.

### Signposts

etcd 3.4 walks its index to the end of a range, whatever the limit. So the first page of 400,000 volumes took 250 to 374 ms on a busy machine.

- *Keys in buckets by hash* would list in no useful order, and change the catalog's format.
- *Widening the range step by step* fails on names with a long common start: one step takes in them all.
- *Remembering where earlier pages ended* does nothing for the first listing.
- **Chosen:** a skip list beside the table. One key in 128, by its checksum, gets a signpost in the
  transaction that creates it, and one signpost in 128 is on a second level. A page reads each level and
  then its rows, in three short ranges. Only the top level is walked to its end: 24 keys for 400,000
  volumes. A missing signpost costs only time, so older catalogs need no conversion.

Measured at d286748 with `catalog/scale.rs`, on a quiet machine of 8 cores, in one run. The first page of
400,000 volumes takes 1.8 ms, against 94 ms for the same rows as one range. A page from anywhere takes 3.8 ms.

## Decision

A swap compares the *values* that it read, and not revisions. So redb needs no version of its own, and a transaction can go on guarding what it has just written. Each value carries a random stamp.

**Batching.** redb commits all waiting swaps with one flush, and [rests in between](the-tail.md#the-pileup), since its
disk may be a node's too. On etcd, concurrent gets share a transaction, and so do up to 24 swaps,
nested. etcd makes all of a transaction's comparisons before any write, so swaps that touch the same
key go in different ones. etcd's limit of 128 operations is why a VM has at most 32 disks.

Members of etcd are tried in turn, each for 1.5 s, which gets past one that is paused. Nothing periodic ranges over a long table. Deleted keys stay in etcd's index until a compaction, so the reconciler rests
in proportion to its last pass, and the example settings compact every five minutes.

At 400,000 volumes (`catalog/scale.rs`: 3.1 million keys, three members, in memory, on busy cores) a read takes 2.4 ms, and a read-and-commit 12 ms, or 2,078 a second with 128 at once.

## What went wrong

- We guessed that batching would hide the JSON gateway's cost.
- **We believed that rows only move forward,** so that no value could come back. That was wrong for a node's mode and a volume's limits: a commit held up in a paused member could land after the operator had undone it. Hence the stamp.
- *A host's joining, and a revocation, guarded nothing.* A late copy put back an old roster version,
  and a controller that had last seen that one would miss the change in between.
- *`Remove` was a decision by a read.* A controller that paused between finding a leftover and ordering
  it away could erase a replica that had since been placed there again. The order now names the
  placement that it rests on.
