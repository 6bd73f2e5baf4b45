# Old and empty disks

## The problem

A node that returns with an old disk has forgotten votes and acknowledgements. Beside one lagging
replica it makes a majority that has never heard of acknowledged writes.

## The starting design's marks, and a hole in them

The starting design has peers remember each shard's highest flushed position, and compares it with
the position found at start. But replicas are vouched for one by one, so the disk starts writing as
soon as some of them are. Restart it once more before the witness that knows better is heard, and it
has written its way past that mark.

So a mark names a run (a boot id) and a position, and the disk keeps where each of its runs ended.
A disk is old if a mark names a run that it never had, or a position past that run's end. No amount
of later writing changes that verdict. A witness is given a new mark only after its old one has been
checked. Marks also ride on every acknowledgement, so a target's testimony covers all that it has
relied on, and not only the last beat.

## What to do with an old disk

We considered keeping the replica's id and barring it from voting until it has caught up. That needs
a proof of "caught up" for votes as well as entries, and the `raft` crate panics on a member whose
log has shrunk.

Instead a member is bound to a disk's identity, and an old disk simply draws a new one. From then on
it is the same case as an empty disk: each target sees that the member's disk is gone, removes the
member, adds a learner, and promotes it once it is whole. No controller takes part. The old data
stays as the learner's base, so only what changed is copied.

## A node that missed the creation

A volume is created once two of its three nodes have it, and only a target used to set up the third.
If one of the two was lost first, there was no majority with two nodes up. The independent check met
this as a detach of 15.6 s. The simulator had not, since its controller waited for all three; now it
goes on with two, as the real one does.

- *Wait for all three.* No volume could be created while a rack is down.
- *Have the controller repeat `Create`.* Then a failover would wait for a controller.
- **Chosen:** a shard that is canvassed for a replica that it has never had says so, and the candidate
  sends it its applied state.

The danger is a disk that had the replica and lost it. An empty disk has a new identity, which the members
don't name. An erased replica leaves a tombstone. An old disk gets the replica, but that waits for
witnesses before it votes, and they know the disk for old. So it is no easier to slip past than before.

## What can still slip past

`docs/PROMISES.md` lists it: in short, a disk that goes back by less than any reachable witness has
seen, beside a lagging replica, while the only replica that knows better is away. The owner then
presents the last entry that it was acknowledged, and the target stops.
