# L233: a large VM's backup may build on rot that nothing has read

## How it showed

**Open.** It is what remains of [L79](L79-a-backup-built-on-damage.md). An object rots with no change to its listing. Up to 15 more backups of a VM of over 256 MiB exit with 0, and don't restore (D2).

## Cause

Each backup rereads only a share of what it builds on.

## Fix

None, by [decision](../whole-backups.md). The only cure is to fetch the whole VM in every backup, as `backup verify` does.

## Tests

`a_large_vms_backup_restores_though_a_pack_has_rotted_unnoticed`, which is expected to fail.
