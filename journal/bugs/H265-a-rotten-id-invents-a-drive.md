# H265: rot that leaves the roster well formed invents a lost drive

This bug is open. 0.2.0 has it too.

## How it showed

A tester of the fixes found it, beside that of [H252](H252-a-rotten-label-is-never-mended.md). One bit of a drive's id in n1's `roster` flipped to another hex digit, and n1 restarted while n3 was down. It waited to write off a drive that never was, and the volume was held though its drives were intact (C10, B7). Nothing was lost.

With n3 up it heals by itself. A flip that leaves no hex digit does no harm.

## Cause

The file has no checksum, and `read_roster` drops only the lines that don't parse.

## Options

Add a checksum from version 20 on, and take a roster that fails it for a lost one. It was not tried.

## Tests

`a_rotten_id_in_a_roster_is_not_taken_for_a_lost_drive`.
