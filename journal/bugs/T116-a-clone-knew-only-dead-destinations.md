# T116: a clone knew only the dead destinations of its source's move

The guides admitted it, and a review of the admitted limits took it up.

## How it showed

By reading: all three destinations of a `volume move` die, and the volume is snapshotted and cloned. The clone's reads wait for `grace_s`, though its source is served (S3).

## Cause

A clone is given the catalog's placement of its source. Only this kind of move replaces all of that at once.

## Fix

The clone's creation gets 503 until one of those shards has a voter.

## Tests

`no_clone_is_made_that_would_know_only_the_empty_destinations_of_a_move` in `control`.

## Cost

The call waits where the guest did: a moment as a rule, and `grace_s` if all three are dead.

## What a tester of the fix found

With all three destinations dead, the clone got 503, also when one of them had caught up. It then succeeded, with the right data, once they returned.
