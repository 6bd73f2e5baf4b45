# L170: an expelled target cleared a disk that had forgotten its vote

## Status

Fixed, as is [L171](L171-an-expelled-voter-clears-the-survivor.md).

## How it showed

A reviewer suspected it, and the simulator showed it. One of two voters is the target, and is expelled while it is cut off. The demoted member gets its vote, and acknowledges writes.
That member's disk goes back, so it also forgets the revocation, and it meets only the expelled target. Its doubt ended, and it could then have voted for a replica that lacks those writes.
It has not been run on real processes.

## Cause

Since [T44](T44-a-returned-replica-never-votes.md), a member with no vote goes by the word of a target that is in every majority. An expulsion is the one change of members that such a target can miss.

## Fix

The target must first commit an entry that it has logged since the member started. That needs the other voter, so an expelled one can't. An idle target logs an empty entry when it is asked.

We first asked for a controller's word instead, as for [L85](L85-an-old-disk-that-nobody-remembers.md). That failed T44's test, in which no controller runs.

## Tests

`an_expelled_target_does_not_clear_an_heir_that_has_forgotten_its_vote`.

## Cost

An empty entry or two when a demoted member returns from a reboot. If it hears only the target, it waits for two more questions, under a second. Beside a target of 0.2.0 it waits for the next write.

## What a tester of the fix found

A rebooted, demoted member that is cut from one voter got its vote back, and inherited one after an expulsion.
