# T18: one node was called sick when all had become distant alike

## How it showed

`nodes_that_are_all_suddenly_far_apart_find_each_other_again_and_move_no_target` failed once in the full suite, and so the project's own test found it. One node had 407 ms "against 46 ms at its peers",
and four targets left it, once each. Every promise held. With a shortened copy of the workload, four at a time, it showed in 2 runs of 30.

## Cause

Each shard's figures were traced at every heartbeat. A sudden delay of 400 ms times TCP out: some connections recover, and the rest are dialled again. Meanwhile a shard advertised that it was quick, for three reasons.

- A silent link kept the round trip that it last had, for up to 2 s, and so was the shard's best.
- A link's round trip is the lesser of the heartbeat's and TCP's average. That average stands still while TCP times out.
- A shard that had lost all its peers sent its first heartbeats before it had measured anything.

So the shard whose connections recovered first was alone with the true figure, at times for a whole second.

## Fix

A shard is a witness to quick links only while one of its heartbeats has just come back within 100 ms. Otherwise it advertises that even its best link may take as long as its quickest heartbeat did, or a second if none has come back.
Peers compare themselves with no less than that. The figure is not averaged, so one quick round trip ends it.

A verdict takes 1,000 ms of evidence. This is the most that any shard gathered:

| Every round trip jumps to | 400 ms | 800 ms |
| --- | --- | --- |
| Before | 751 in 18 runs, and verdicts in 2 of 12 others | |
| First try: leave out the silent links | 998 in 24 runs | Verdicts in 3 runs of 12 |
| Now | 319 in 24 runs | 451 in 12 runs |

The first try let the luckiest shard learn of the delay sooner still.

## Test

`a_shard_is_not_blamed_for_a_distance_that_its_peers_have_yet_to_measure` failed without the fix. The test that first showed it has lost its mark, and is as it was before.
The simulator did not show the bug, with delay everywhere and most links cut for a while.

## Cost

While every heartbeat of most of its peers takes over 100 ms, a shard must be four times slower than those heartbeats to count as sick. No format has changed.

## Review

A tester made 36 runs of workloads on real processes with the fix. A sick node lost all its targets, once each, in all 10 that had one: distant, lossy, narrow, creeping or on a slow drive; with three nodes or six; a whole rack; and a slow drive while all nodes were 120 ms apart. No node was called sick in 26 runs with everyone 96 to 820 ms apart, suddenly or on and off. The old code called one sick in 1 of 18 runs at 820 ms. At that distance both stall for about 10 s (T24), and some targets failed over in 6 runs of 18, against 1 of 18 before. That difference was not traced.

[T24](T24-everyone-very-far.md) has more runs at 820 ms. In one of those, a node's metrics did show it as sick, in one sample of those taken each second.
