# T26: on slow drives, a transfer that meets a second fault passes 10 s

It is fixed in part, and stays a known bug.

## How it showed

A tester found it, while trying to break [H8](H8-elections-on-slow-drives.md)'s fix. Every drive was 900 ms late, a node was drained, and another was killed 0.2 to 1.5 s later.
In 4 of 13 rounds a write waited 10.8 to 11.7 s, with two replicas in reach throughout. An earlier commit gave 10.8 s too. With 700 ms the longest wait was 7.7 s.

## Cause

There were four, traced in the simulator. The third and fourth need a death, the second only a cut, and the first no other fault at all.

1. A transfer had one deadline, for draining the log and for the successor's vote. If the first used most of it, the target admitted writes just before the request for a vote came.
   The successor's log was then too short, and a whole new election followed.
2. A transfer held I/O until its deadline, though its successor was out of reach.
3. With the third replica dead, the successor needs the old target's vote. But an election's allowance left out that voter's flushes, so it was given up just before it was won.
4. Voters waited out the election of a candidate that had died, for up to 5 s.

## Fix

1. A successor that is told to stand has its own time for that, of up to 2.3 s.
2. A transfer ends once its successor is out of reach, unless that has been told to stand.
3. The last target counts as the quickest voter if no other is in reach.
4. A voter stops waiting once the candidate's port refuses connections.

The fourth was first tried for any candidate that was lost. A cut of 600 ms then started a rival election, and a wait of 5.3 s became 11.0.

| The longest wait in the simulator, s, with drives 900 ms late | Before | After |
| --- | --- | --- |
| No other fault | 13.5 | 8.1 |
| The old target dies | 13.5 | 9.0 |
| The third replica dies | 13.5 | 8.1 |
| The successor is cut from one of those for 1.5 s | 13.5 | 8.1 |
| The successor dies in the first 3 s | 16.2 | 9.1 |
| It dies later | 13.7 | **11.9** |
| It is cut from both for 600 ms | 16.2 | **16.3** |
| Its drive hangs | 18.1 | **18.1** |

Each figure is the worst of eight seeds, with the fault at every 600 ms of the transfer's first 6 s. With drives 700 ms late, the last three rows are 9.9, 12.4 and 10.3 s, as before.

The tester's case then passed in all 12 rounds of four runs, with waits of at most 8.1 s.

## What is left

A transfer takes up to six flushes, and so does a failover. If the successor fails late, the same write waits for both. A successor that loses power is waited out as before.
Next to try: send a request for votes while the candidate's own vote is being flushed, which saves two flushes in each. That touches the safety of elections, so it needs a long run of the simulator.
And a candidate that both voters have refused still waits out its allowance.

## Tests

These stories failed without the fix:

- `a_target_admits_no_write_while_its_successor_slowly_flushes_its_vote`
- `a_slow_transfer_is_given_up_once_its_successor_is_out_of_reach`
- `a_slow_transfer_ends_in_time_though_the_third_replica_dies`
- `nobody_waits_out_the_slow_election_of_a_successor_that_has_died`

`a_slow_transfer_ends_in_time_though_the_successor_dies_at_its_very_end` is marked as T26.

## Cost

A transfer that fails after its successor was told may hold I/O for longer: by up to 2.3 s on slow drives, and about 0.3 s on quick ones. Only timers have changed.

## Review

A tester read the change, found only timers in it, and ran six busy volumes with read-back on real processes, before and after it: 92 faults on each build. Targets were killed, stopped, paused and cut off, and drains met a kill, a pause or a link that came and went, on quick drives and on drives late by 500 to 900 ms. No answer was wrong, no wait passed 10 s since the fix, and no target flapped: a volume's epoch rose by at most 3 in a fault, against 4 before. An ordinary failover takes as long as before: at 900 ms, 18 kills cost 5.6 to 8.1 s, against 6.3 to 8.1 s, and on quick drives under a second. The first case passed its three rounds, with at most 8.9 s. Several drains on quick drives were refused, so those are thinly covered. A candidate that lives while its port refuses was staged only for new connections.

## A second look

The timers were read again, and nothing was built or measured. No timer is left to shorten when the successor dies at the end: the 11.9 s are about 13 flushes of 0.9 s, for a transfer and then a failover.
The bare drives would need about half, since each of those waits behind a flush that is under way. So this is Baton's stall. To end it takes overlapping commits, or votes that are asked for before they are flushed.

## After the changes to flow

The marked test waits for 11.7 s, which is 13 flushes of 0.9 s. The bare drives would need about half. It does not depend on flow, and no small fix was found.
