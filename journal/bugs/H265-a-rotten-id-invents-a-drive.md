# H265: rot that left the roster well formed invented a lost drive

0.2.0 has it too.

## How it showed

A tester of the fixes found it, beside that of [H252](H252-a-rotten-label-is-never-mended.md). One bit of a drive's id in n1's `roster` flipped to another hex digit, and n1 restarted while n3 was down. It waited to write off a drive that never was, and the volume was held though its drives were intact (C10, B7). Nothing was lost.

## Cause

The file had no checksum, and a start dropped only the lines that didn't parse.

## Fix

The file has each line three times, and a line that has no twin is dropped. A start rewrites a file that is damaged, or has each line once.

A checksum would have needed a new version, and could only have taken the whole roster for lost. That forgets which drives were written off.

## Tests

`a_rotten_id_in_a_roster_is_not_taken_for_a_lost_drive` was expected to fail. `no_flipped_bit_changes_a_roster` tries every bit.

## Cost

None. Earlier releases take no notice of repeated lines, so it works before finalising. The first start after an upgrade is not yet protected.

## What a tester of the fix found

The file passed to and from both releases, with a drive removed in between. No bits were flipped.
