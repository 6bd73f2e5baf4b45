# T171: a paused target demotes a voter that is back

## Status

Open. It is most likely the fault of the simulator's judge. Nothing is lost, and no answer is wrong.

## How it showed

A sweep of new seeds failed 9110079 with "can't spare a node or rack". That run demotes with no delay.
Both survivors missed a voter. The target was paused for 1.5 s as the other agreed, and the voter returned meanwhile. The target woke and demoted it, and gave its vote back 4 ms later.

## Cause

The target woke to the agreement and to the voter's queued heartbeats, in one turn. Their echoes were 1.5 s old, and it still counted the voter as lost. An agreement holds for 10 s.
The judge (`Silences::has_missed`) counts any such echo as the end of the absence, and so found the agreement out of date.

## What a fix needs

The judge should not count an echo that is too old to show life. That loosens it, and so needs a review. It was not tried.

## A second seed

9122880 fails in the same way with no pause, and there the judge is at fault. That run demotes with no delay too.
The target got the agreement and then the restarted voter's heartbeat, in one turn. It demoted the voter on the first, and gave the vote back 2 ms later.
The judge looks only after the turn, and so took the absence to have ended before the demotion. It should judge by the inputs that came before the entry.

## Tests

`a_target_that_pauses_as_the_member_returns_does_not_demote_it` is expected to fail. It stages the second seed's order of inputs, with a pause of 20 ms, and five of six seeds showed it.
With a pause of 1.5 s none did, so the first seed's story has no test.
