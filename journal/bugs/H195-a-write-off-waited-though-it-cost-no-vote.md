# H195: a write-off waited though it cost no vote

A tester of membership found it in the fix of [H130](H130-one-of-two-voters-written-off.md). No release has it.

## How it showed

During a rebuild, one of the two voters restarted without a drive that held no log and no unapplied write. The node stayed down, and I/O was held, until an operator acted (C20, B7, N1).

## Cause

The controller took every write-off at a start for the loss of a vote, whatever the drive had held.

## Fix

The node says in its request whether a log or an entry is at stake. Only then is the vote waited for.
It uses the flag `is_list_partial`, which no controller of this version read. That was set for a lost log, and now is for a damaged entry too, so the fix works before a cluster is finalised.

## Tests

`demotions::one_of_two_voters_is_written_off_unasked_if_that_costs_it_no_vote`. The simulator's controller does not read the flag, and still waits.

## Cost

A node that still runs 0.2.0 does not tell of a damaged entry, and is then written off as in that release.
