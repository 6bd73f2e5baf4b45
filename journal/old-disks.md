# Old and empty disks: others witness them

**Status:** marks still condemn a disk. That they clear one is replaced by [bookmarks and doubt](bugs/L1-old-disks.md).

## Problem

A node that returns with an old disk has forgotten votes and acknowledgements. Beside one lagging
replica it makes a majority that has never heard of acknowledged writes.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does a witness remember? | A run (a boot id) and a position. The disk keeps where each of its runs ended. | The highest position alone. The disk starts writing once some of its replicas are vouched for. Restart it again before the witness that knows better is heard, and it has written its way past that mark. |
| What becomes of an old disk? | It draws a new identity, and is then the same case as an empty one. | Keeping its id, and barring it until it has caught up. That needs a proof of "caught up" for votes too, and the `raft` crate panics on a member whose log has shrunk. |
| A node missed its volume's creation. | It says so when asked for a vote, and the candidate sends it its state. | Waiting for all three, which creates nothing while a rack is down. A controller that repeats `Create`, for which a failover would then wait. |

## Decision

A disk is old if a mark names a run that it never had, or a position past that run's end. No later writing changes that verdict. A witness is given a new mark only after its old one has been checked. Marks ride
on every acknowledgement, so a target's testimony covers all that it has relied on.

Each target sees that the member's disk is gone, and replaces the member with a learner. No controller takes part. The old data stays as the learner's base, so only what changed is copied.

The danger is a disk that had the replica and lost it. An empty disk has a new identity, which the members
don't name. An erased replica leaves a tombstone. An old disk gets the replica, but that waits for
witnesses before it votes, and they know the disk for old. So it is no easier to slip past than before.

[The limits](edge-cases.md#disks) list what can still slip past.

## What went wrong

- The starting design's marks had the hole above.
- A volume is created once two nodes have it, and only a target used to set up the third. If one of the two was lost first, there was no majority with two nodes up. The independent check met that as a detach of 15.6 s.
  The simulator's controller had waited for all three, unlike the real one.
