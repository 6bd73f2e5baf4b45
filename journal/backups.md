# Backups as chains of plain qcow2 files

**Status:** current. Files now also have [sums](backup-sums.md). The map now comes from our own NBD client, with four requests in flight, and not from `nbdinfo`.

## Problem

A backup must be readable without Baton, and a daily one must cost what changed that day. A block
that was trimmed has changed too, and must not show through from an older file.

## Options

An export tells its changes in `qemu:dirty-bitmap:SINCE`, the context that QEMU's own backup exports
have, so existing tools can use it. That leaves the question of what writes the file.

| | Incremental | A full backup of 1 GiB | |
| --- | --- | --- | --- |
| `qemu-img convert` | No. It can read a bitmap, but takes the dirty blocks for holes | 2.4 and 2.6 s, with no flush | |
| An NBD client and a qcow2 writer of our own | Yes | Not built | A format's worth of code to keep right |
| Copy-on-read in `qemu-io`, 8 MiB at a time | Yes | 6.3 s | Commit e96d71d |
| **The same, with sixteen reads of 1 MiB in flight** | Yes | 3.7 s | |

Each figure is one run in memory, on a machine with twice as much work as cores. After 2,000
scattered writes of 4 KiB, the incremental file took 1.0 s and had 118 MiB.

## Decision

The file starts as an empty overlay on the export. `nbdinfo --map` gives the allocated and the dirty
blocks. `qemu-io` reads the clusters that are both, which copies them into the overlay, and zeroes
those that are only dirty. Then the export is swapped for the earlier file. A full backup is the
same steps, with every allocated cluster wanted.

The map comes from `nbdinfo`, and not from `qemu-img map`. That asks for one extent at a time, and
each question costs the target a pass over 1 GiB of its map.

Clusters are qcow2's usual 64 KiB. So scattered small writes cost up to 16 times their size, as above.

**Each file says which snapshot it holds, and which it builds on.** Names such as `monday` come round
again. A backing file's name proves nothing, and a chain on the wrong base restores to garbage with
no error. qcow2 has no field for free text that `qemu-img` can set, so each label is the name of an
empty, disabled bitmap.

Restoring needed nothing new: `baton volume import` runs `qemu-img convert`, which follows a chain.

## What went wrong

- The first version read one range at a time, and took two and a half times as long as `qemu-img convert`.
- With requests in the background, the exit code of `qemu-io` no longer tells of their failures. So
  its reports are counted, and a test kills the agent in the middle of a backup.
