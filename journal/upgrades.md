# Upgrades

## Status

Current. [docs/VERSIONS.md](../docs/VERSIONS.md) says how to use it.

## Problem

Five unrelated numbers guarded the wire, a drive, a node's folder, an agent's folder and the catalog. Each demanded equality, so no
upgrade could roll across a change of any. Only the wire's was tested: swapping two fields on disk passed every test.

## Options

**How members come to agree.**

| Option | For | Against |
| --- | --- | --- |
| Each connection speaks the lower of its ends' builds | No operator's step | Two new nodes would commit a record that the third can't read, or that stops either from rolling back |
| A cluster version, pushed to every member and acknowledged before it is used (CockroachDB) | Proven | Two rounds, and it assumes that a member keeps what it has acknowledged. Ours come back with empty disks, and hear from peers before any controller |
| A cluster version in a log that every member follows (Kafka's `metadata.version`) | One order for all | We have no such log, and I/O must not wait for the catalog |
| A cluster version that each connection takes on when it opens | No cost for each message | Finalising would redial every connection at once, which is [a storm](storm.md) |
| **A cluster version in the catalog, which every frame carries** | Nothing to push or acknowledge: whoever is sent something new has been told by that very frame | One byte in each message and record. A node's shards wait once for its labels to be flushed |

**How a format grows.** postcard has no tags, so a reader can't skip or miss a field. A tagged encoding would cost bytes and CPU on
every write. With new variants alone, one new field in a replica's state would need a second copy of every type that holds it.
`Since<V, T>` is 20 lines, and costs the other fields nothing. It needs a thread-local, since serde passes no context.

**How formats are pinned.** Samples that are written by hand miss whatever nobody thought of. `serde-reflection` had to be given a
list of every enum, and takes the store's `Mark` and the protocol's for one type. So a small deserializer of our own makes a value of
every variant: 322 lines of samples, from 41 named types. Real files catch what is laid out by hand.

**Two builds for the test.**

| Option | Against |
| --- | --- |
| Build an earlier commit | A shallow clone has none, and no commit before this one can be upgraded from |
| A flag that changes the number | It tests nothing |
| Compile the newest version's code out | Both builds share their types, so a careless change alters both. The release would carry code for a predecessor that never existed |
| **A patch that makes a successor** | It can go stale, so each hunk has a line or two of context. It is a second build, though of our own crates alone |

## Decision

The three in bold, `Since`, and generated samples. The patch adds write protection: a record, a field of the replicated state, and a
field that is in the catalog and each agent's folder. So it is also the worked example. It tests what matters most for a release: that
this build will work with a successor, both ways. It does not run a later release against this one's binary. The samples stand in for that.

A new cluster begins at its founder's newest version, which `baton init` writes into the config. An empty catalog can't just take the
newest: one that was lost half-way through an upgrade would finalise it by accident.

Finalising goes by what members say on live connections, and not by the catalog's memory of them. One that is away may return with any build.

With version 17 marked as released, each of these failed the store's tests, which rewrote no sample though asked to:

| Change | `store.txt` | `store.tar.gz` |
| --- | --- | --- |
| Swap a root's `run` and `revision`, both `u64` | fails | fails |
| Swap a frame header's `payload_blocks` and `payload_sum`, both `u32` | fails | fails |
| Write and read pages big-endian | passes | fails |

The successor passes version 17's samples. If it writes its new fields before the upgrade is finalised, the upgrade test fails.

That test restarts three controllers, three nodes and two agents three times each, under four writers and two VMs that migrate
without pause. In two runs on a busy machine the longest stall was 127 and 149 ms, through about 610 migrations each. It takes 85 s.
The successor's build took 2 minutes more there.

## What went wrong

The first two were found by reading, before anything ran.

- The store's version rose a moment before the one that frames were stamped with. In that moment a shard could have sent a new kind of
  record in an old frame. Frames now take the new version first.
- A member with an empty folder starts at its build's oldest version. With a build two releases ahead, that would have finalised its
  peers. So each hello gives its range, and each end's version must lie in the other's.
- A member that is rolled back between the check and the commit is shut out, unharmed, until it is upgraded again. For a host, that holds its
  VMs' I/O. Closing the gap would take CockroachDB's second round.
