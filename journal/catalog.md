# The catalog: three calls, compared by value, and gRPC by hand

**The trait** is get, range and swap. A swap compares the *values* that it read, not revisions, so
redb needs no version of its own, and a transaction can go on guarding what it has just written.
A value that comes back (ABA) could let a late copy of a commit through; the rows where that would
matter only move forward, and a creation also guards its volume's id, which is never deleted.

**Batching.** redb commits all waiting swaps with one flush, and [rests in between](pileup.md), since its
disk may be a node's too. On etcd, concurrent gets share a transaction, and so do up to 24 swaps,
nested. etcd makes all of a transaction's comparisons before any write, so swaps that touch the same
key go in different ones. etcd's limit of 128 operations is why a VM has at most 32 disks.

**Reaching etcd.** `etcd-client` runs `protoc` in its build script, which a dependent crate can't
supply, and the build should need only Rust and gcc. The first version (17f894e) used etcd's JSON
gateway, on the guess that batching would hide its cost. It did not: see the table. Now `grpc.rs`
declares the few messages of one call with `prost`, and sends them through `reqwest`, which the API's
client needs anyway. Trying members in turn, each for 1.5 s, also gets past one that is paused.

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

So 1,000 migrations a second is met on redb, and was not shown on etcd.

**At 400,000 volumes** (`catalog/scale.rs`: 3.1 million keys in a three-member etcd 3.4, on tmpfs, on
16 cores that were as busy). A read takes 2.4 ms, and a read-and-commit 12 ms, or 2,078 a second with
128 at once; a migration takes three. A node's volumes take 19 ms, and the sweep's look 3 ms. The
first page of all volumes takes 250 ms: etcd 3.4 walks a whole range in its index, whatever the
limit. So nothing periodic ranges over a long table, and the paged `GET`s now have [signposts](#signposts). Deleted keys stay in
that index until a compaction, which is why the example settings compact every five minutes.

**Libraries.** `redb`: pure Rust, with transactions. `axum` and `utoipa-axum`: a route and its OpenAPI
entry are one declaration. `axum-server`: TLS on the same `rustls`. `subtle`: comparing tokens.

## A second reader

**The 625 was the machine's figure, not etcd's.** On separate machines (three controllers, each beside
a member of etcd, with TLS and real flushes; 12 nodes and 120 agents) the same code did 1,632 whole
migrations a second. We had meanwhile cut a migration's round trips from nine to seven, and let three
batches be under way at once. That build did 1,379, so both changes were dropped. It also did 1,454
in a run where etcd's leader was stopped, and the controller beside it killed, 3 s into the 15,000
migrations. None failed. One run each.

On one quiet machine, with 60 agents and all data in memory, 5a7b977 did 1,025.

In a profile, an eighth of one member's time went on ranges, which we take to be the sweep's: it walks
every key deleted since the last compaction. So the sweep now rests in proportion. That member also
spent twice the CPU of the others, since all controllers used it. Starting each on another changed
nothing, probably because each stays with the first that answers, and was dropped.

**Bugs, found by reading.**

- *A value could come back.* The claim above, that rows only move forward, was wrong for a node's mode
  and a volume's limits. A commit held up in a paused member, and meanwhile repeated at another, could
  land after the operator had undone it. Each value now carries a random stamp.
- *A host's joining, and a revocation, guarded nothing.* A late copy put back an old roster version,
  and a controller that had last seen that one would miss the change in between.
- *`Remove` was a decision by a read.* A controller that paused between finding a leftover and ordering
  it away could erase a replica that had since been placed there again. The order now names the
  placement that it rests on.

**What scans.** No call reads more than one VM's, one node's or one page's rows, and status also those
of the nodes and the moves. But etcd 3.4 walks its index to the end of a range, so a page of a long
listing cost it as much as the rest of the table's keys: 374 ms for the first page of 400,000
volumes, until the signposts below. This is left: every shard's mark is saved each second, which is 4,000
writes a second for 1,000 nodes of four shards, and has not been run.

## Signposts

A page is cheap only if its range ends soon after its last row, and nothing in a name says where that is.

- *Keys in buckets by hash* would list in no useful order, and change the catalog's format.
- *Widening the range step by step* fails on names with a long common start: one step takes in them all.
- *Remembering where earlier pages ended* does nothing for the first listing.
- **Chosen:** a skip list beside the table. One key in 128, by its checksum, gets a signpost in the
  transaction that creates it, and one signpost in 128 is on a second level. A page reads each level and
  then its rows, in three short ranges. Only the top level is walked to its end: 24 keys for 400,000
  volumes. A missing signpost costs only time, so older catalogs need no conversion.

Measured at d286748 with `catalog/scale.rs`, on a quiet machine of 8 cores, in one run. The first page of
400,000 volumes takes 1.8 ms, against 94 ms for the same rows as one range. A page from anywhere takes 3.8 ms.
