# H93: a write-off did not find a clone's source that had moved

## How it showed

In the simulator's seed 4026364, a power cut emptied a drive. Its node stayed down, and the volumes that waited for it stayed so until an operator spoke.

## Cause

A write-off [may go ahead](../letting-a-copy-go.md) beside an unfilled clone if the source is whole. It asked for the source's copies where the clone's log said they were.
The source had moved. The clone could not hear of that without a target, and had none until the node was back.

## Fix

The controller also asks the shards that the catalog has for the source.

## Tests

`a_write_off_after_a_power_cut_finds_a_clones_source_that_has_just_moved` fails without the fix. It runs the simulator's controller, which shares the rule, and not the code that asks. No test covers that in the real one.

## Cost

Two reads of the catalog for each clone that is filling, while a write-off waits.

## What went wrong

**L74:** the rule took any whole remnant that it was shown for a salvage's origin, since it had only ever been shown that one's shard. With this fix an older remnant elsewhere could stand in for one that was gone,
and the only filled copy be written off unasked. A model found that in review, minutes later. The rule now names the shard: see `no_other_remnant_stands_in_for_the_one_that_a_clone_fills_from`.

## What went wrong

- The simulator's controller at first asked only where the source was placed, and not the shards that it was leaving (seed 4038194). The real one asked both.
