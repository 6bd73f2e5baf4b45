# L914: move-in strips the encryption or format of a disk that was on a volume already

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A guest had a file as its root disk, and a LUKS or qcow2 disk on a volume. After `move-in` the definition had that volume as a raw disk, and the next boot's first write destroyed it.

## Cause

The command rewrote every disk that was on the attachment, since it could not tell which ones an earlier run had moved.

## Fix

It [notes each move](../moving-in.md), and rewrites only those disks.

Three mistakes of the same kind went with it. A disk on one of the attachment's block devices was taken for one to move. So was one that reached its socket by another path.
An overlay whose backing file is a volume could be taken for that volume, since QEMU's name for it contains both.

## What it cost

Nothing.

## Tests

`a_disk_that_was_on_a_volume_already_keeps_its_format` and `an_overlay_on_a_volume_is_not_taken_for_that_volume`.
