# H286: drains don't end in some seeds of the store's wide model

This bug is open, and may be the model's. No answer was wrong.

## How it showed

Seeds 29, 40, 80 and 106, which CI does not run, end with a drive that is still draining, and holds up to 1.2 MiB.

## Cause

It has not been traced. Since [L84](L84-a-drain-gives-up-blocks-that-read-wrong.md) a drain waits for the repair of a damaged block, and the model repairs nothing while it waits for drains. A real shard does.

## Options

Repairing during that wait, in the runs that flip bits, mended one of the five failing runs, and was undone. A drive that goes back in time leaves damaged blocks too, which is the next thing to look at.

## Tests

`a_drain_ends_after_harm_in_a_seed_beyond_the_sweep`.
