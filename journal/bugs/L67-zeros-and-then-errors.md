# L67: a drive that read zeros and then failed could cut a log, unasked

## How it showed

The review of [L66](L66-a-label-that-comes-and-goes.md) found it by reading. In a test, a store then opened without its flushed writes, and asked for no write-off.

## Cause

A start looks again at a frame that reads wrong. A look that failed counted as a miss, and a label that could not be read was no sign of a bad drive. So one wrong read followed by errors passed for the log's end.

## Fix

Each look must find at least one copy of the label right. Otherwise the log counts as unreadable, and the start waits.

## Tests

`a_start_gives_up_nothing_unasked_if_its_drive_reads_zeros_and_then_fails` fails without the fix.

## Cost

A start also waits if both labels fail to read in one look.

## Review

Model-reviewed, by reading: a frame that fails while the labels read right was left over, which is [L68](L68-errors-beside-right-labels.md).
