# W226: on full nodes, a zeroing that needs no room gets a later write's ENOSPC

## How it showed

A tester of the fixes zeroed 64 MiB of allocated blocks with `NO_HOLE`, under a limit of 8 MiB/s. Writes to new space were rightly refused meanwhile. After 10 s the zeroing got ENOSPC too.
The fixes of T94 and T96 brought it, so no release has it.

## Cause

A piece that was only numbered behind a refused write gave up if its request was 5 s old. That bounds the wait in a deep queue of refused writes.
But a zeroing is now old by design, as is a write that waits for it, and later writes pass both.

## Fix

A request gives up for its age only if the refused one was issued no later than it was.

To count the age from a piece's first retry would have done too, but each batch of a deep queue would then get another 5 s.

## Tests

`a_slow_zeroing_and_a_write_that_waits_for_it_get_no_later_writes_refusal` fails without the fix. The tester's case passes now, and so does its control.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
