# Sums in backups

**Status:** current.

## Problem

A backup with one changed byte restored with exit 0 (W81). qcow2 has no checksums, and `qemu-img check` only compares tables with
reference counts. It calls a cleared table entry a harmless leak, though older data then shows through. Clearing four bytes of
an incremental file's header cut it off from its base, and it restored alone.

Backups must stay plain qcow2, a daily one must cost what changed, and chains without sums must go on.

## Options

None but the last was built.

| | For | Against |
| --- | --- | --- |
| A file of sums beside each backup | `b3sum` could check it | A copy that leaves it behind passes for an older backup |
| A sum of the file's bytes, kept inside it | It needs no tables | QEMU moves the labels whenever it opens a file for writing, even if it writes nothing |
| One sum of the whole disk, checked on the restored volume | End to end | Each incremental backup reads unchanged or old data. It can't name the damaged file, and finds out only once a volume exists |
| **For each file, a sum of what its tables hold** | It costs what changed, and names the file | A restore reads the chain twice. Damage that a later file hides is refused too |

## Decision

The sum is BLAKE3, over the base's sum, the disk's size, and the offset and the data of each cluster that the file has. A cluster of
zeros counts, since it hides older data. It and the base's sum are two more labels. A file with only one of the two is
damaged, so one spoiled label doesn't turn a backup into an older one.

The tables are read by some fifty lines of our own, which refuse whatever a backup never has: compression, a cipher, another size of
cluster. The same pass shows that every wanted cluster was stored. That removed `check_stored`, and its `qemu-img map`.

A chain without sums is summed as it is found when it is first continued. That would vouch for earlier rot, so that one backup also
runs `qemu-img compare` against the snapshot. If others can write to the chain, qemu-img must not obey its headers, and a warning takes the place of that.

A new file is compared with the snapshot as it is summed ([L232](bugs/L232-a-sum-vouched-for-spoiled-data.md)). What is not caught: a medium that gives right bytes to the check and wrong ones to the copy.

## What went wrong

- The first plan was the sum of the file's bytes. An existing test, which reads a backup with `qemu-io` and then builds on it, ruled that out.
- One changed byte in a header could hide all of a full backup's labels. It then passed for a plain image, and a second fault in its data went unseen (W98). The header has a flag that says that there are labels, and the two must now agree.
