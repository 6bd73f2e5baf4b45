# The catalog: three calls, compared by value, and gRPC by hand

**The trait** is get, range and swap. A swap compares the *values* that it read, not revisions, so
redb needs no version of its own, and a transaction can go on guarding what it has just written.
A value that comes back (ABA) could let a late copy of a commit through; the rows where that would
matter only move forward, and a creation also guards its volume's id, which is never deleted.

**Batching.** redb commits all waiting swaps with one flush, at most every 3 ms under load, since its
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
limit. So nothing periodic ranges over a long table, but the paged `GET`s do. Deleted keys stay in
that index until a compaction, which is why the example settings compact every five minutes.

**Libraries.** `redb`: pure Rust, with transactions. `axum` and `utoipa-axum`: a route and its OpenAPI
entry are one declaration. `axum-server`: TLS on the same `rustls`. `subtle`: comparing tokens.
