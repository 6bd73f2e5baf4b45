# H382: an earlier release's files have no reserve on Btrfs

## How it showed

**Open.** A reviewer of the admitted limits found it by reading. On a full Btrfs, an overwrite of reserved room gets ENOSPC, so a log can't commit (N8).

## Cause

[H282](H282-no-reserve-on-btrfs.md)'s fix marks only new files, since Btrfs takes the flag only for an empty one.

## Fix

Not tried. A start could copy each file into a new, marked one. That needs room, and must outlast a crash.

## Tests

`an_earlier_releases_files_can_be_overwritten_on_a_full_btrfs`, which is expected to fail.
