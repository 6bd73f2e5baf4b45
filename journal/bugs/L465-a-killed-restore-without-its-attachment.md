# L465: a killed restore's volumes lose their guard with its attachment

## Status

Open. 0.3.0 has it too.

## How it showed

It is what the fix of [L400](L400-a-backup-of-an-unfinished-restore.md) left. At version 20 a restore is killed, and its attachment is deleted. The half-filled volume can then be attached, or backed up as the VM (D1, D6).

## Cause

Version 20 has no field for the mark, and 0.3.0's command line sets none. A restore that succeeds ends by deleting its attachment too, so a controller can't tell the two apart.

## Fix

None yet. This release's `attachment delete` could refuse such an attachment unless its volumes go too. That would not cover other callers of the API.

## Tests

`a_killed_restores_volume_stays_guarded_without_its_attachment_at_version_20` shows it.
