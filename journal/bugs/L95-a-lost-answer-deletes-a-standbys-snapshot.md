# L95: a lost answer makes a follower delete a standby's only whole snapshot

It was a lead from reading. A tester of workers reproduced it.

## How it showed

A follower's last save was carried out, and its answer was lost. A second follower saved the next revision before the repeat came. The first then deleted the snapshot that the record named, and no promotion was possible.

## Cause

The follower took a refused repeat to mean that its save had not happened.

## Fix

It reads the record again, and deletes its snapshot only if that does not name it. This costs nothing.

## Tests

`a_follower_keeps_the_snapshot_of_a_save_whose_answer_was_lost`.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
