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

## Speed

1 GiB in a volume of 1.25, with three nodes, the S3 server and the tool all on eight cores, and all in memory. The build was optimised, without LTO. Each cell has three runs, made in turns, in seconds.
"Files" is a tar of a Debian `/usr`. Baton and restic 0.18 encrypt; restic reads and writes through `nbdcopy` and a pipe. `qemu-img convert` has `-W -m 16`.

| | Stored, MiB | Backup | Restore |
| --- | --- | --- | --- |
| Files, to a folder: Baton | 337 | 0.99, 0.96, 1.05 | 2.0, 2.0, 2.6 |
| `qemu-img` | 1,024 | 0.99, 0.96, 1.28 | 2.1, 1.7, 2.2 |
| `qemu-img` with zstd | 348 | 3.1, 2.4, 3.2 | 3.9, 3.2, 6.7 |
| restic | 315 | 7.8, 7.1, 8.2 | |
| Random data, to a folder: Baton | 1,026 | 0.79, 0.90, 0.95 | 1.9, 1.9, 2.4 |
| `qemu-img` | 1,025 | 1.07, 0.97, 0.86 | 2.0, 2.2, 1.7 |
| Files, to MinIO: Baton | | 1.36, 1.21, 1.14 | 2.4, 2.3, 2.2 |
| restic | | 8.9, 7.8, 7.6 | 13.2, 11.9, 11.6 |
| Then 2,000 scattered writes of 4 KiB: Baton | 7.8 | 0.11, 0.11, 0.15 | |
| restic | 248 to 266 | 6.9, 6.4, 9.4 | |

**The aim was twice the speed of the faster rival, and a full backup misses it:** it only equals a `qemu-img` that neither compresses nor sums. The roofline is the export. `nbdcopy` to nowhere takes 0.57 to 0.76 s, and
both restores run at the pace at which three nodes take writes. zstd's level 1 costs 1.9 of a backup's 3.3 CPU seconds, and stores 7% more than restic. No other level was tried.

Full backups in a loop raised the write p99 of a bystander on those same cores from 1.0 ms to between 4.2 and 4.8; `qemu-img` with its defaults gave 2.2 in one run. With 2 MiB of reads in flight in place of 16 it was 3.1 to 3.4 ms, and
the backup 12% slower. With 4 MiB nothing changed. The 16 stay. How much of that is the shared CPU was not found out.

## What went wrong

- A manifest that is lost looks like one that was deleted, and a restore of "the newest" would take an older one in silence. So each has an empty receipt beside it.
- A backup that ends also ends the holds of those that it resumed, one of which may only be slow. That one could then list a backup whose packs were swept. So it first trades its hold for one that no other backup ends.
- One backup made under a clock far ahead would stay the newest, and retention would delete each true one. A backup is refused while a later one exists.
- A hold that came too late, from a backup that was then killed, could bring back a run that a sweep was deleting (L69). The tests paused or killed one party, and never did both. A review found it.
