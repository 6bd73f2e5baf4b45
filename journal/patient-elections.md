# Elections on backlogged drives

**Status:** current. Votes still wait behind data in the store, though [not on links](urgent-messages.md); this only stops that from costing epochs.

## Problem

A vote is durable before it is sent, and is flushed behind its store's whole queue. Elections had a time limit of four flushes. With a longer queue, each was given up just before it was won ([T980](bugs/T980-elections-run-in-circles.md)).

## Options

| Option | Why, or why not |
| --- | --- |
| Double the limit with each lost try | Not built alone. The first tries are then always lost, and each costs two more trips through the queues |
| Have heartbeats tell of the queue | It needs a new version, and so would not help until a cluster is finalised |
| Ask for votes before the candidate's own is flushed | It saves a third of the wait. But a candidate that restarted could stand twice in one epoch with two logs, and count a vote that was held for the first |
| Wait on while nobody has refused | Chosen |

| In the simulator, with waits of 6 s before the fault | Before | After |
| --- | --- | --- |
| A kill: most epochs; longest wait, s | 5; 31.2 | 1; 22.6 |
| A transfer | 4; 27.2 | 1; 22.4 |

## Decision

A new epoch helps only if the votes of this one have gone elsewhere. A request that was lost is repeated in the same epoch.
Each replica knows exactly whether its own vote is queued, so that needs no estimate. For a voter's queue there is only a bound: a follower's backlog is at most 128 MiB, which is 32 commits.

The bound and the doubling allowance are there for a voter that ignores the request without refusing it. A transfer fixes its bound when it gives the order, so that a successor whose drive then hangs is not waited for.

## What went wrong

Our first two stories passed without the fix. The simulator's hosts keep most of a backlog to themselves, so its stores queue fewer commits than the real ones did.

At first a candidate that one voter had refused still waited for the other. An independent tester cut a target off for 1.5 s beside a follower of 2 MB/s: 9 runs of 33 waited for 7 to 9.9 s, where the worst of eight on 0.4.0 was 5.9. Any refusal now ends the extra patience.
