# One chooser of targets

## Status

Current. It replaces the hold-down of [T981](bugs/T981-targets-flap-on-full-nodes.md)'s first fix.

## Problem

Five mechanisms moved targets, and each chose by what it happened to know.

| Mechanism | What it knew | What it did not |
| --- | --- | --- |
| A full target | Room and sickness | Drains ([T982](bugs/T982-a-full-node-hands-its-targets-to-a-drained-one.md)), earlier targets (T981) |
| A controller's drain | Drains and sickness | Room, earlier targets |
| Balancing | Load, and earlier targets by replica | Anything that was newer than a report |
| A move, a stop or a free vote | Sickness | The rest |
| An election | Sickness, and whether a replica had been asked to leave | The rest ([T983](bugs/T983-failovers-return-targets-to-nodes-that-they-left.md)) |

So one undid another's work. Full nodes gave a volume over 100 targets in a minute, and up to 155 of 40,200 went back in a run of the main job.

## Options

**Where it runs.** Not in a controller: failovers and full targets must do without one. Each replica has the facts already. Heartbeats tell of sickness, room and load, and the node's directory has each node's mode.
So no message changes, and the chooser works before version 22 is finalised.

**How two survivors agree.** They see the cluster a little differently, and if each gives way to the other, the failover takes a second try, 300 ms later.

| Option | Verdict, from reading |
| --- | --- |
| Each ranks both by its own view | Both can give way. Beside a node of 0.4.0 they often would |
| A request for votes carries the sender's flaws | Sound, but it needs version 22 |
| The request's one flag means "I have no flaw" | A sick node would tie with one that had merely been the target |
| **The flag means "by my view I am the best survivor"** | Chosen. If the views agree, one flag is set. If not, the flags tie, and the old lot decides. Every release compares flags alike |

**What the hold-down may grow into.** No write may be refused beside two replicas that have had room for 10 s, so it can't simply lengthen a wait.
But nothing is owed where room keeps coming and going. So the hold-down grows only against such room.

**A favourite with a shorter log.** Raft can't elect it. Its voter could first send it the missing entries, but that is a wait for a better node, and a new way for entries to travel. Not built.

## Decision

[`chooser`](../crates/core/src/replication/chooser/mod.rs) has one order of replicas, and two pure functions over it. The worst flaw is sickness, then a lack of room, a drain, the hold-down, suspicion and recovery.
A node is held down for a minute after a volume's target has left it. That doubles with each return, up to half an hour.

| Reason to hand over | Successor |
| --- | --- |
| Balance | The one that was named, if it has no flaw and has not been the target for half an hour |
| A free vote | The one that asked, if it has no flaw |
| Short of room, though no write needs any | One with no flaw, whose room has lasted for a minute |
| Writes lack room | The best, if its room has lasted for 5 s. If that one is sick, drained or held down, the target must have been full for 5 s. Once writes have waited for 5 s, any with room. But one that is held down and has not had room for 9 s is taken only after 10 s, which doubles with each return |
| A drain | The best that is not drained. A worse one after 3 s, if that does not take over. A sick or full one that is held down only after 6 s, which doubles likewise |
| A move, or missing data with no room for it | The best, or after 3 s any |
| A stop | The best that is ready |

A full target holds its writes for up to 8 s while both followers have room, and refuses none meanwhile.

These went: the controller's own ranking of a drain's heirs and its count of rounds, the target's preference for healthy followers, its two hold-downs for room, and the rule that a replica which was asked to leave loses ties.
Whether a sick target is to be replaced at all is still [the election's question](health.md), and which targets should move for load is still [the controller's](headroom.md).

It costs a request nothing: a target with ample room returns at the same test as before. An idle volume has no timer, message or buffer for it.

## The judges

| Judge | Rule | With T980 planted | With T981 planted |
| --- | --- | --- | --- |
| The simulator | Three epochs for each fault or order, or for each minute that a trouble lasts. None without either | Caught, on backlogged drives | Caught, on nodes that hover under writes and trims |
| `check/` | One change for a fault, in three epochs. For faults of many steps, three handovers in a minute that nobody ordered | Caught in a made-up record. No fault of its own backlogs the drives | Caught by `hover-at-full`: 42 changes of one volume, against 1 |

The bugs are `impatient-elections` and `room-is-chased`. To fill real devices by turns showed nothing, since a node under a light load has room in hand for minutes.

## What went wrong, and what is left

- At first every return made writes wait for 5 s. A node that had long been full then won a failover by its log, and stalled them for that long. The wait now counts from when the target filled.
- A failover still goes to the longer log, whatever its flaws. That concerns the volumes whose last write had reached only one follower.
- A replica remembers only the targets that it has seen. After a restart it knows just the one that it last voted for, and a new replica knows none.
- A node that no controller has reached goes by the drains that it last heard of.
