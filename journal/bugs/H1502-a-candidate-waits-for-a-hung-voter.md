# H1502: beside a hung drive, two sound replicas never elect a target

## Status

Fixed. It came from the fix of [T980](T980-elections-run-in-circles.md), and was in no release.

## Who found it

An independent tester of the core.

## How it showed

One node's drive hung. The target crashed twice, and the third node was cut off for a moment in between. No request was answered for the 70 s that were waited.

## Cause

A candidate waited for a vote for 32 of its voter's flush times, and a hung flush grows faster than that runs out. It backed nobody else meanwhile.
The other sound replica was in a later epoch, and the Raft library ignores a stale request for a vote, so nothing told the candidate that it had lost.

## Fix

A stale request is refused with the later epoch, as a stale pre-vote is. And a voter whose log is stuck is not waited for.

## What it cost

One more message for each stale request. No format has changed.

## Tests

`two_sound_replicas_elect_a_target_after_each_has_stood_with_a_hung_one` fails without the fix. The tester's case now stalls for 0.6 s.
