# L47: a drive that was written off unseen came back as the pool

## How it showed

Simulator seed 1300006827 ended with "r7 is whole, and not on its disk". A node of two drives had written off the second. Later it lost its roster, and started with the first unplugged and the second back.
That was approved, and it made a new store. A start with both drives would then have taken the first one's roots, and dropped all that the new store had flushed, unasked.
That is one replica going back, so no acknowledged write was lost.

## Cause

The roster keeps out the drives that were written off, by their ids. This node could read no index, and had no roster, so it never learnt the first drive's id.

## Fix

A start that writes something off without a roster *closes* the new one. Beside a drive that is on a closed roster, any other that holds a store is left out as written off. `drive add` takes it in, empty.

The simulator excused a clash of two pools on any node that had ever lost its roster. That now ends at a start which leaves no drive out.

## Tests

`a_drive_that_was_written_off_unseen_and_without_a_roster_does_not_return_as_the_pool`, which fails without the fix, and the seed.

## Cost

If a closed roster is restored from a backup, a drive that was added since is left out, and the node asks to write it off. Removing `roster` brings it back.
A crash between the new store's first root and the roster's save leaves that open.

## Review

A tester ran the case on real processes, and added drives afterwards. The unseen drive was left out, and no byte was wrong. Two things go beyond the record, and each went through an approved write-off. If the unseen drive returns alone, it is taken as the pool, and the newer one is written off. And if a closed roster can't be saved during `drive add`, the call does not succeed but the drive is active, and the next start leaves it out as written off.
