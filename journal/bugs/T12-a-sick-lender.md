# T12: A filling clone kept borrowing from a sick lender

## How it showed

One of an image's three replicas had a drive that took 450 ms for each operation. With 128 MiB of reads queued, some of its new clones waited for 17 s. A tester found it.

## Cause

Each extent was asked of the same lender first, whatever its health, and of the next only after half a second.

## Fix

A lender that is suspect or sick, or whose requests take over 250 ms, is asked last. A read that takes over a background fill begins again with the best lender.

## Test

`a_clone_borrows_from_a_sick_lender_last`. The tester's run now takes 1.4 s.

## Cost

The other two lenders carry the sick one's share.

## Review

A tester reran the first case with six clones, and it passes. By reading, each lender in touch is still asked once.
