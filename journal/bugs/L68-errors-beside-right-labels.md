# L68: a frame that read wrong and then failed could cut a log, if the labels read right

## How it showed

By reading [L67](L67-zeros-and-then-errors.md)'s fix. In a test, a store then opened without its flushed writes, and asked for no write-off.

## Cause

L67's fix distrusted a drive whose labels fail. It left the first fault in place: a second look that failed still counted as a miss.

## Fix

A look gives data, a miss or an error. An error is tried three times, as a first read is, and then the log counts as unreadable and the start waits.

## Tests

`a_start_gives_up_nothing_unasked_if_all_but_the_header_reads_zeros_and_then_fails` fails without the fix.

## Cost

A start also waits if the block after its log's true end reads once, and then fails three times in a row.
