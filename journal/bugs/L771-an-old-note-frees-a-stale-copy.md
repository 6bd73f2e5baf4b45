# L771: one disk's old note freed a stale copy

## How it showed

A tester of [T45's hook](T45-a-restart-leaves-writes-held.md) found it before that was released. A VM had two disks, each with a generation of its own. Its guest migrated, died, and was started again at the source, where it wrote to only one disk.
In the next migration, with libvirt out of reach, the destination's stale write overwrote an acknowledged one (P9).

## Cause

A write voided the note of its own generation, and the word of any one generation was enough for a yield. So the other disk's note stayed true.

The agent's memory of libvirt's event had the same flaw in 0.3.0. That took a guest which was started again outside libvirt, and was not run.

## Fix

A write to any disk of the VM voids the note, and the event.

## Tests

`a_write_to_any_disk_voids_the_note_that_a_guest_has_migrated`.
