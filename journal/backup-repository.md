# A repository of backups, of our own format

**Status:** current. [Chains of qcow2 files](backups.md) stay, for copies that open without Baton.

## Problem

A chain lives in a folder on one host. No link can be deleted without those after it, nothing is compressed or encrypted, and a scattered write of 4 KiB costs 64.
Operators need backups in object storage that cost what has changed, restore one by one, and expire by themselves.

## Options

The libraries were judged by reading, and only restic was run.

| | Why not |
| --- | --- |
| `rustic_core` 0.14, which writes restic's format | A source is a `Read`, so every backup reads the whole disk, holes included: it can't be told what has changed. It has 49 direct dependencies, and calls its API subject to change. Nothing else that a search found is a Rust library for this |
| restic itself, on a pipe | The same full read. A restore can't write only the differences to an export |
| Fixed chunks, named by their contents | 2,000 scattered writes in a GiB touch nearly every chunk of 4 MiB. Smaller chunks need packs and an index. And a name can come back, so pruning needs a lock |
| qcow2 files in the bucket | Deleting a link means merging, which object storage can't do |
| **Packs of changed blocks, with a map for each GiB** | A format to keep, for which `samples/backups` is stored. No data is shared between VMs |

Storage, compression, sums and ciphers are all libraries: `object_store`, `zstd`, `blake3`, and `ring`'s AES-256-GCM and HKDF. A key is 32 random bytes, so there is no password to stretch.

## Decision

[`crates/backup`](../crates/backup/src/lib.rs) has the layout.

- **A pack is up to 4 MiB of changed blocks,** neighbours or not, compressed as one. A page maps one GiB to packs, and a manifest names all pages. So memory follows the GiBs under way, and not the disk.
- **Pruning never rewrites.** A backup stops sharing a pack when under a quarter of it is in use, and reads that rest from the snapshot. At a half, backups would send up to twice their changes; at a quarter, a third more.
- **There is no lock.** A lock needs a clock to outlive a dead holder, and a pruner that is paused past it then deletes what a new backup has just reused. Here an object's name begins with a random run, so
  what was once unreachable is never needed again. [Holds](../crates/backup/src/hold.rs) keep what is under way. They need no conditional writes, which some servers lack.
- **A resumed backup takes a fresh snapshot,** and the run of the one that was cut short. Packs are named by their contents within a run, so those that are the same are not sent. It needs no journal of its own, and never passes an old instant off as now.
- **Each VM has its own folder.** Pruning one lists only its own objects, and damage stays within it.

The tests kill a backup at each of its calls to the storage in turn. They pause a backup, a restore and a sweep at each call, and run the others meanwhile.

## What went wrong

These were found in the design, before any code.

- A manifest that is lost looks like one that was deleted, and a restore of "the newest" would take an older one in silence. So each has an empty receipt beside it.
- A backup that ends also ends the holds of those that it resumed, one of which may only be slow. That one could then list a backup whose packs were swept. So it first trades its hold for one that no other backup ends.
- One backup made under a clock far ahead would stay the newest, and retention would delete each true one. A backup is refused while a later one exists.
