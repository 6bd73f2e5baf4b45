# H286: drains don't end in some seeds of the store's wide model

This bug is open, and seems to be the model's. No answer was wrong.

## How it showed

Seeds 29, 40, 80 and 106, which CI does not run, end with a drive that is still draining, and holds up to 1.2 MiB.

## Cause

Since [L84](L84-a-drain-gives-up-blocks-that-read-wrong.md) a drain waits for the repair of a damaged block, and the model repairs nothing while it waits for drains. A real shard does.

## Options

Repairing during that wait, in the runs that flip bits, mended one of the five failing runs, and was undone.

Repairing in every run that has done harm, a drive that goes back in time included, ends the drains in all four seeds, and in seeds 277, 395 and 467, which stuck too. The wait for merges does the same already.
That change to the model is yet to be reviewed. By itself it would hide a drain that waits for a repair which it does not need.

## Tests

`a_drain_ends_after_harm_in_a_seed_beyond_the_sweep`.
