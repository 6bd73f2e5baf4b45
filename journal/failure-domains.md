# Keeping a quorum out of one node or rack

**Status:** current.

## Problem

At 571e0bb one node could acknowledge a write alone. A move added the new replica, promoted it, and
removed the old one later, so for a while a volume had four voters. In a move between two shards of one
node, or two nodes of one rack, two of the four shared a failure domain. If a third voter's disk was
then wiped, the target removed that voter. That left three, and the two in one domain were a majority.

Even with no second fault, the four voters needed three for a quorum. So losing that one node or rack in
mid-move stopped the volume.

The simulator could not find either. Each of its nodes had one shard, and it had no racks.

## Options

| Option | A quorum spans two domains | Losing one domain leaves a quorum | Cost |
| --- | --- | --- | --- |
| Forbid such moves | yes | yes | A node could not be retired within its rack. |
| Raft's commit groups: four voters, and a commit needs two groups | yes | **no**: two of four are left | Elections and read confirmations would need a rule of their own. |
| Demote the old voter, then promote the new | yes | **no**: two voters in between | One fault in that moment needs a salvage. |
| **Swap the two by joint consensus** | yes | yes | One more log entry in each move, and five roles for two. |

## Decision

A learner becomes a voter in one of two ways. It fills a vacancy, if no voter shares its domain. Or it
takes another's place by joint consensus. No side of any configuration has more than three voters, or two
in one domain, so plain majorities keep P1 and the write path has no new check.
[`reconfiguration.rs`](../crates/core/src/replication/reconfiguration.rs) is the whole rule, and has no I/O. The
target applies it to whatever placement it is given. The catalog supplies only the racks' names.

- **The outgoing voter is demoted, not removed.** A voter that has caught up by snapshot counts toward quorums while
  it still has gaps. So the outgoing one may hold one of only two copies of a write. Repair draws on it until the three
  that are placed lack nothing.
- **A target may demote itself,** and serves on without a vote until it transfers its role. That case can arise anyway,
  after an election in mid-change. Making it the common path gets it tested.
- **A working voter is swapped out only if the two that stay are current.** With one of them down, a joint quorum
  would depend on all three of the others. One of only two is kept until the vacancy is filled, whether or not it is current.
- **One of two voters is never removed.** That needs the lost one's own vote, so it could happen only if two processes
  ran as one node. The other would then commit alone.

A volume counts as placed in three racks from the time that its voters first are. A salvaged volume has one voter until a
second is built, as before: the operator has asked it to go on from one copy.

## What went wrong

Members change when an entry is applied, not when it is logged. A demoted member may be the only one to know that its
demotion is committed, and have the longest log too. The others still think that they need its vote, it refuses them, and it
never stands itself. A removed member used to avoid this by not applying its own removal, and standing. A refused pre-vote now
carries the commit index. Without that,
`a_demoted_member_with_the_longest_log_tells_the_voters_that_they_do_not_need_it` hangs.
