# L34: a backup held the changes between two other snapshots than its labels said

## How it showed

A tester restarted an agent while `snapshot backup cur --since prev` waited for it, and meanwhile deleted both snapshots and took them again. The backup and its import succeeded, and restored a disk that never was.

## Cause

The labels were fixed from the snapshots that had those names at the start. The export was asked for by name, and repeated until it succeeded.

## Fix

Once the export is open, both names are looked up again, and must have the same ids. Ids never return, so the export is then of those two.

## Test

`a_backup_fails_if_its_snapshots_names_pass_to_others_while_it_waits_for_its_export`

## Cost

Two more calls. A backup fails if its earlier snapshot is deleted in the moment after the export has opened.

## Review

A tester reran the first case, which is now refused, and read the change. Nothing was found.
