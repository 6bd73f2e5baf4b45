# T171: a paused target demotes a voter that is back

## Status

Fixed where the member's heartbeat shows that it is back. Nothing was lost, and no answer was wrong.

## How it showed

A sweep of new seeds failed 9110079 with "can't spare a node or rack". That run demotes with no delay.
Both survivors missed a voter. The target was paused for 1.5 s as the other agreed, and the voter returned meanwhile. The target woke and demoted it, and gave its vote back 4 ms later.

## Cause

The target woke to the agreement and to the voter's queued heartbeats, in one turn. Their echoes were 1.5 s old, and it still counted the voter as lost. An agreement holds for 10 s.
The judge (`Silences::has_missed`) counts any such echo as the end of the absence, and so found the agreement out of date.

That is a fault of the judge alone: the target was right not to believe those echoes. To mend it would loosen the judge, and was not tried.

## A second seed

9122880 fails in the same way with no pause. That run demotes with no delay too.
The target got the agreement and then the restarted voter's heartbeat, in one turn. It demoted the voter on the first, and gave the vote back 2 ms later.

## Fix

An agreement now counts only from the target's next alarm, which rings once all of that turn's inputs have been read. So the heartbeat is seen first, and nobody is demoted. The judge is unchanged.

## What it cost

No time: the alarm rings in the same turn.

## Tests

`a_target_that_pauses_as_the_member_returns_does_not_demote_it` stages the second seed's order of inputs, with a pause of 20 ms, and five of six seeds showed it. So did seed 889, once the chooser of targets had shifted its timing.
With a pause of 1.5 s none did, so the first seed's story has no test.
