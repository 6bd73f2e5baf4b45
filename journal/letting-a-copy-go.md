# One rule for letting a copy go

## Status

Current. It replaces the rules of [H27](bugs/H27-a-power-cut-that-kills-a-drive.md).

## Problem

A write-off had three bars and two ways to meet them, and the controller and the simulator each chose among those by hand. After a power cut, it waited for a new clone's fill, that for the doubt, and that for the write-off (H76).
Other waits had no name ([H65](bugs/H65-an-answer-from-a-dying-drive.md)), or no reason ([H80](bugs/H80-a-frozen-member-never-answered.md), [H63](bugs/H63-a-full-node-misses-trims.md)).

## Options

| Option | Verdict |
| --- | --- |
| Let replicas in doubt lend and repair | It would break the circle, but a disk that may be old would answer before it has caught up. |
| Let `trust-disks` pass over a node that can't flush | Lost a write ([L57](bugs/L57-a-word-waives-a-slow-node.md)). |
| **Ask whether the others could become whole without the copy** | Chosen. |
| Drop any replica that is full and behind, beside two whole ones | Built first. Its rebuild may not fit, and the volume then hangs when a second node stops, where it gave ENOSPC and served reads. |
| **Drop it only if its shard could then hold everything** | Chosen. |

## Decision

`plan::release::may_release` asks two things.

1. **Does another copy have every entry that may have been acknowledged?** The bar is the lowest of three: the copy's own log, a target's, and the longest of the voters on other nodes. Every quorum has one of those voters.
   If one is in doubt, the node's own list counts too.
2. **Can that copy get every block?** It is whole; or a doubt stops all repair, and one other member has what it lacks, and the same holds for the snapshot that it fills from. Copies now describe up to 256 flaws,
   the ends of their epochs and their origin.

What is left is a wait for what may be the only copy, and `status` names its volumes. For a node that runs and can't flush, it names the node, and stopping that is the operator's word for it (H65).

**A frozen member's final answer** is now kept though it was in doubt, since answers only hold a replica back, and though its remnant is discarded. A frozen target leaves out what it had not committed in its own epoch (H80).

**A full replica that is behind is dropped by its target,** and not by a controller, whose command could come late. It is demoted jointly, removed, and added again. It agrees if a quarter of it is stale and all would then fit (H63),
or if its shard commits nothing while its drives are idle ([H28](bugs/H28-trims-outgrow-the-leap.md)).

## Freeing in place

A voter is no longer dropped for being stale, unless its store is exhausted. Guests could take the room that its rebuild had counted on ([H371](bugs/H371-a-dropped-replica-never-votes.md)).

| Option | Verdict |
| --- | --- |
| Keep the dropped replica's room from guests | A copy would then cause ENOSPC, and the volume would still lack a vote meanwhile. |
| Ask sources for trims alone | It would save traffic, but needs a new message, and so a finalised cluster. |
| **Fetch ordinary patches once, and keep only their trims** | Chosen. It also ends [H370](bugs/H370-catch-up-stops-before-the-trims.md), where too little was stale for a drop. |

A replica may now also take back what it has freed, and an exhausted one takes trims. [A design that would have replaced all of this](reserve-then-rejoin.md) failed in its model.

## What went wrong

- To ask for changes was taken to be harmless, but it turns a whole copy into one with gaps ([L285](bugs/L285-a-full-replica-gives-up-a-whole-copy.md)).
- Trims alone did not free a clone's base, which gives up only whole extents. The tester's case showed that, after the simulator's had passed.
- Two copies with more than 256 flaws between which a repair would succeed still wait, and so does an unfinalised cluster in all the new cases.
- H28's cure needs the other two replicas whole, so that bug stays listed for when they are not.
