# H286: drains don't end in some seeds of the store's wide model

## Status

Fixed. The fault was the model's, and no answer was wrong.

## Who found it

A sweep of the model beyond the seeds that CI runs.

## How it showed

Seeds 29, 40, 80 and 106 ended with a drive that was still draining, and held up to 1.2 MiB.

## Cause

Since [L84](L84-a-drain-gives-up-blocks-that-read-wrong.md) a drain waits for the repair of a damaged block, and the model repaired nothing while it waited for drains. A real shard does.

## Fix

The proposal was to repair during that wait, in every run that has done harm. Its review found that this alone would hide a drain that waits for a repair which it does not need.
So the model now waits twice, as it does for merges. First, with no repair, every page, home and cell that has nothing damaged must leave the drive. Then, with repair, the drain must end.

The first wait does not look at the log. So in a run that has done harm, a log that needlessly waited for a repair would pass.

## What it cost

Nothing.

## Tests

`a_drain_ends_after_harm_in_a_seed_beyond_the_sweep`. It failed at the first wait when a drain was made, by hand, to wait for any damage in the extent.
