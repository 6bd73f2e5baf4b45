# L21: with `--copy-storage-all`, the script for libvirt copied each volume onto itself

## How it showed

The copy fenced the guest while it was still at the source, and wrote old data over writes that had been acknowledged. The script exited with 0.

The review that made the list found it.

## Cause

The script passed the option on, and libvirt mirrors every writable disk. The two ends of a volume have different sockets, so they don't look shared.

## Fix

The script names the disks to copy: those that libvirt would choose, less those on the attachment's sockets. If there are none, it drops the options for copying.
It refuses a `--migrate-disks` that names a volume. The guide warns against `migrate -b` and `drive_mirror`.

## Tests

- `a_migration_that_copies_storage_loses_no_write`
- `a_cancelled_migration_that_copies_storage_leaves_the_source_writing`
- `a_migration_that_copies_storage_copies_a_local_disk_and_no_volume`

## Cost

None. Baton can't tell a mirror that somebody starts by hand from a guest's writes.

## Review

By reading: the options in each spelling, repeated, after `--`, and with empty lists. None gets a volume copied. The three tests were rerun. Nothing was found.
