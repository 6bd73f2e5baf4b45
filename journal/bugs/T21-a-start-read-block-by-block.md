# T21: a start read its unapplied writes 4 KiB at a time

## How it showed

After a crash under a load of writes, on drives whose reads take 1 to 4 ms, I/O waited for 12 to 25 s after the nodes were started. A tester found it.

## Cause

A start read each block of each entry that was not yet applied by itself, twice, and waited for each read. A busy shard has tens of MiB of those.

## Fix

[It reads](../../crates/store/src/recovery.rs) neighbouring blocks together, across entries, on up to 16 threads. The blocks of a run that fails are read singly, as before, so a bad sector costs no more than it did.
The direct writes of the last commits, which a start checks, are read side by side too.

## Tests

`a_start_reads_the_writes_that_are_not_yet_applied_with_few_operations` counts the reads: 10,288 without the fix, and under 500 with it.

The tester's cases now wait 2.0 s with all nodes restarted, where they had waited 19 to 25 s, and 0.8 s with one dead and one restarted, where they had waited 12 to 19 s.

The outside check's `random-slow-6`, seed 46796232, once stalled for 10.4 s. Its logs show that 7.3 s of that was one node's start, and 6.0 s of that the reading of 65 MB of log, on saturated cores.
Another node's start took as long just then. How much of it was this bug can't be told from the logs.

## Cost

A start holds those writes in memory twice for a moment.

## Review

A tester's reruns waited 2.5 and 1.8 s, where they had waited 12 to 25 s. In T6's 24 power cuts, no start found a damaged entry, and no byte was wrong. Bad sectors in a run were only read in the code.
