# A panic stops one replica

**Status:** current.

## Problem

Of the Raft library's calls only `step` was guarded, and none of our own assertions. Any other panic ended a node's thousands of volumes. One that a
volume's own log provokes would end all three of its nodes, again at each start.

## Options

| Option | Why not |
| --- | --- |
| Guard each call of the library | It leaves out our own code, and the next call that someone adds |
| Treat the replica as one in quarantine | Such a copy tells a recovering member that its log ends at its applied entry, and lets a snapshot replace its vote. Both are wrong for a member |
| Keep the broken replica, with a flag | A panic while loading leaves none to keep, and every caller must test the flag |
| **Throw it away, keep silent, and load it again** | |

## Decision

Every event reaches a replica through one [guard](../crates/core/src/shard/guard.rs). After a panic the replica is loaded again in 5 ms. The pause doubles up to 10 s while panics recur.
The store is wrapped so that a panic inside it [poisons](../crates/core/src/store/poison.rs) it, and the guard passes that one on: the node ends, and replays its log.
So do panics in a controller's commands, which change several things of the shard's own.

The simulator plants panics between a replica's steps, such as between the store's append and the log's. With a target that panics at every start, the longest stall is 33 ms.

A change of members [asserts](../crates/core/src/replication/reconfiguration.rs) that the old and new quorums meet, and that no one node becomes a quorum. It does so before the entry is logged.
To assert when it is applied would stop all three replicas, again at each start.

## What went wrong

- The assertion on nodes at first covered the entry that gives an heir its vote. A reader found that an heir may be on the node of the voter that is gone, so that node is a quorum for one entry.
- A stopped target's shard still sends heartbeats, so its followers would wait for it for ever. It now says `Resigned`, each second.
- A stopped follower degraded its neighbours. Appends that it never answered held the credit of their path, and another volume fell seconds behind. A target now sends no writes to a member that has resigned.
