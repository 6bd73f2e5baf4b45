# Masks of trimmed sectors

**Status:** current, from version 21.

## Problem

Nodes store whole blocks of 4 KiB, and clients may trim sectors of 512 bytes. So the agent read the block at each end of such a trim, zeroed a part, and wrote it back.
That write is the trim's *edge*. It takes room if a snapshot or a base keeps the old block, or if a replica has missed it. On full nodes it got ENOSPC ([W315](bugs/W315-a-trim-of-sectors-needs-room.md)), though trims are promised to go on.
Taking the room anyway wedged nodes ([H345](bugs/H345-a-clones-sector-trims-wedge-full-nodes.md), [H346](bugs/H346-sector-trims-wedge-a-full-follower.md)).

The cure is to log only which sectors are zeros. The questions were where to keep that, and who decides to.

## Options

These were reasoned, and only the chosen ones were built.

| Where masks are kept | For | Against |
| --- | --- | --- |
| In a block's slot, as a new version that points at the old data | One lookup for a read | A page's slot has no spare bit. The old data may be in another layer, in a base, or nowhere on this replica, so merges, write-back and repair would all have to follow the pointer |
| In the volume's state | A catch-up brings them all, and repair needs no change | A state must fit in a frame. That leaves about 100,000 masks, and then ENOSPC again |
| **In a table of their own, beside the map** | No block's version, place or sum changes. So write-back, folds, the scrub and merges of data know nothing of them | Patches must carry them. They are never folded, so they stay in memory until the block is written |

| Who decides | For | Against |
| --- | --- | --- |
| The agent always sends a mask | It saves a read | Masks would pile up on clusters that have room. The agent's later partial writes would have to allow for masks in flight |
| The agent sends a mask after ENOSPC | Few masks | The trim first waits for up to 30 s |
| **The target turns an edge into a mask** | The agent and its messages stay as they are, since the mask is just the edge's sectors that are zeros | The block is still read, as it was |

## Decision

A target logs an edge as `ZeroSectors` unless every member is known to have ample room. Applying that adds a *mask*: the block, the sectors and the entry's index.

- **A read** takes the block as before, and zeroes the sectors of each mask that is later than the block and no later than the snapshot. It takes both at one moment.
- **A mask is a change to its extent.** So it is in a catch-up's list, a backup's changed blocks and a base's id, and a gap hides it as it does a write.
- **A patch** carries blocks as they are stored, and the masks from the first gap on. A replica that lacks the block keeps the mask all the same, so that has two copies.
- **A patch waits until its masks have been applied.** Otherwise a mask could be laid over a block that an entry in between replaces.
- **A clone or a revert** is filled by reads of the snapshot, so it gets masked data. A revert also fills the blocks that were masked since. A rewind drops those masks.
- **A mask goes** when a later version of its block comes between the same two snapshots, or when later masks have all of its sectors. So a block has at most eight for each snapshot.

A mask takes 16 bytes of memory and about 8 of a checkpoint. Each MiB that has any takes about 60 more, and 24.
Once the last sector of a block is trimmed, the agent finds only zeros and trims the block, which frees it.

Version 20 has no such record, so the old rules for edges stay until a cluster is finalised. They can go once no member serves at 20.

## What went wrong

Six scenarios used edges to take a follower's last room, which edges no longer do. They now do that at version 20, and finalise before their story goes on.

## What a tester found

No wrong sector, and no refused trim, on real processes at 2d836a9a. Four tenants each kept an exact model of their volumes and snapshots, by sector. They had up to 24 writes, trims and zeroings in flight, often within one block, between snapshots, clones, reverts and deletions.
After a write that failed, each sector had to be old or new, and then stay so.

| Runs | Nodes | Faults, besides kills and pauses |
| --- | --- | --- |
| 3 | All kept full by another volume | Power cuts of one, two or all nodes, which dropped unflushed blocks at random |
| 5 | Of different sizes, so that one or two were full | The same |
| 3 | All full | The same, and a drive that failed up to a fifth of its writes, reads or flushes |
| 2 | With room, so that masks came from absences | The power cuts |
| 2 | With room | Reboots and emptied disks |

Those 15 runs of 50 to 100 s had one or two shards on a node, and 1,600 to 5,200 [loose blocks](loose-blocks.md) on the node that was looked at.
They made 1.4 million requests, of which 500,000 were trims and 37,000 got ENOSPC, and compared 4,860 whole disks. The longest wait was under 7 s.
