# T44: a volume stopped with two whole replicas up

A tester of the core found it in 0.2.0. 0.1.0 goes on, since it demotes nobody.

## How it showed

A node stayed away past the grace time, so its replica was demoted and a rebuild began elsewhere. The node returned, and its replica caught up. Another node then crashed, and the volume stopped (B7, D12).

## Cause

The target gave votes only to members that were placed, and the rebuild had placed the replica elsewhere. So the volume had two voters until the rebuild ended, which may take hours.
A whole replica was left without a vote in four more ways:

| When | What held the vote back |
| --- | --- |
| A demoted node returns during its own removal | The same rule |
| A move's source is kept, and a voter goes down | The same rule |
| A move's destination is ready, and another voter is down | It could replace only the source. So it waited 30 s for a demotion, or in version 18 for the grace time |
| A demoted replica returns, but is cut off from its target alone | Only the target can bring it up to date |

## Fix

- A free vote goes to any member that is current and in no voter's failure domain. Those that are placed come first.
- A whole member takes the place of a voter that has been away for over 3 s, by joint consensus. That needs no second opinion, since three voters remain. The votes return to the placed members as those become current.
- While a vote is free, the other voter asks the target every 10 s whether it misses the member that could take it. If so, the target hands over (`replication/vacancy.rs`). The question is `Misses`, which a target of 0.2.0 ignores.
- Such a member may have rebooted. Its doubt now ends on the word of a target that is in every quorum, since no promotion can have been committed without that one.
- A target that is getting its vote back, and loses its majority in that moment, gives way like one that has no vote.

The planner still lets the rebuild finish. One case is left, as [T60](T60-a-replica-in-a-voters-rack.md).

The model of [demotion](../demotion.md) was given the swap and the new end of a doubt, with one old disk. It found no lost write:

| Members at the start | Elections | Changes | States |
| --- | --- | --- | --- |
| Three voters | 1 | 3 | All 1,734,522 |
| Two voters, one demoted | 1 | 2 | All 651,516 |
| The same, and a learner | 0; 1 | 3; 1 | All 2,518,654; all 1,920,118 |
| Three voters, one demoted | 0 | 2 | All 400,027 |
| Either of the last two | 1 | 2 | The first 5 million |

## Tests

`spare_replicas` in the simulator has a story for each way. `demotions::a_node_that_returns_during_its_own_rebuild_votes_so_that_another_may_crash` uses real processes.
Random runs may end with such a return, and then the loss of another node, in which no operator acts and no wait is excused.

## Cost

No format changes, and nothing waits for a finalisation. A move during which a voter is away takes up to four more small commits. A cut link costs one change of target.

## What a tester of the fix found

Five random runs of 7 minutes checked 950,000 requests, two of them beside 0.2.0, with no lost write or stale read. A sixth stalled.
Twice a node with an old or emptied disk stayed down for over 30 s after a pause. Its logs were not kept, and some 75 further pauses did not repeat that.
