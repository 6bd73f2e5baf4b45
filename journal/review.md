# Fresh readers, who try to lose data

**Status:** current. Later changes list their readers' findings in their own entries.

## Problem

The controller, the host's process and the network layer are outside the simulator. And inside it, some coincidences are too rare for any sweep.

## Options

A sweep of 100,000 seeds finds a bug or two. A reader who wrote none of the code, and is asked to lose data with it, has found up to seven at a time, several of which no seed could reach.

## Decision

Each large change gets such a reader. A finding counts once it has a test that fails without the fix. (Two of the hosts' below were written with their fixes.)

## What went wrong

### Wrong answers and lost data

| Bug | Now |
| --- | --- |
| A lost map page came back as zeros, served as sound. Replay worked its gap out from a row that it had yet to restore. | The gap is a change of its own in the log. |
| A cut in the log was reported only once, so a second crash made the disk look sound. | The verdict is kept until a later run has written. |
| A patch that waited for a map page was merged into a later replica of its volume. After a salvage, that revived a write. | Removing a volume drops its jobs. |
| An unreadable page was given up for a patch that failed its own checksums. | It is kept. |
| Two salvages from different replicas made the same leap, so one's data passed for a base of the other's history. | A later salvage leaps further. |
| A salvage that was answered 503 was still carried out when its node woke. | It names the shard's latest report, and lapses 3 s after that. |
| A catalog from a backup reused volume ids, so a new volume had an old one's data. It reused generations too. | Shards report their highest. |
| A controller that had lost its catalog vouched for disks. | It does not. |
| A catalog from a backup never learnt of later moves, so `node remove` called a node empty that held a voter. | The audit records newer placements, and precedes a removal's end. |
| [A session could come back,](fencing.md#what-went-wrong) and [an old disk passed after 64 starts.](blind-spots.md#an-old-disk-that-kept-restarting) | |

### What one host could do to the others

| Bug | Now |
| --- | --- |
| Break the link between two shards, with a relayed request that outgrew a frame. | Only what the target would accept is relayed. |
| Exhaust a node's memory, with unread `Pong`s, claims, or a stranger's reads. | Each counts for what it takes. |
| Load another's disks, since its writes were fenced only in the log. | An unknown grant is refused from applied state. |
| Stall a shard: each request walked all waiting claims, 97 µs after 42,000. | Only confirmed queries are walked. |
| Stop a volume that it had lost, by claiming to have seen an entry that doesn't exist. | Only the owner, or the host on offer, is believed. A keyed receipt would cost 16 bytes and a hash for each write. |
| Keep a controller busy by joining over and over. | Its latest join is heeded, once a second. |

### Volumes that stopped

| Bug | Now |
| --- | --- |
| One stuck volume's resends piled up until its shard read from no host. | What has waited 3 s is dropped when memory is short. |
| Reads that waited for an absent replica shut their disk's window. | They give up their room. |
| One unreadable sector kept a shard from opening. | Such a stretch is read block by block. |
| A removed member was erased while the rest still needed its vote, in four ways (seeds 9004061 and 20179462, and two by reading). | It goes once a majority has flushed its removal. |
| A survivor that had not heard of a removal outranked the other, and could never win (seed 8024591). | A pre-vote says what its sender knows to be committed. |
| A survivor that had missed a `Grow` was salvaged at the old size. | The order carries the size. |
| Taking away a VM's first disk, or asking a dead host to give one up, left the VM unable to move. | Both are refused before anything is recorded. |
| A `begin` that was cut short could leave a migration with no way to end. | The socket is recorded first. |
| A volume was created on a node that had been removed. | The creation guards its nodes' rows. |
| A clock that jumped ended the 30 s for which an unreadable copy is awaited (seed 20048942). | Only running time counts. |

### Seen by reading, and left

- An unreadable page is replaced only by a patch that has all of it. If one block of its extent is bad on both
other replicas, this one can serve none of the extent until that block is written again. As the target it answers EIO after 30 s, even for
blocks that the others have. To take their patch would give up the only copy of that block that may be good.
- A host that dies in the middle of adding or removing a disk holds up a migration. Detaching works, and the guide says so.
- A leader that has been replaced without knowing could still move a replica to a node that has just been removed.
- A backup from just after a salvage has one voter, which needs no witness. Restored, it serves until a peer or the catalog is heard.
