# Clones share a base

**Status:** current, from version 19. It builds on [clones](clones.md) and [layers](layers.md).

## Problem

Each clone took a full copy of its snapshot. 15,000 VMs of a 3 GB image cost 135 TB, and every one of those bytes came from the image's three shards.

## Options, weighed on paper

The room is for 100 clones on six nodes of 16 shards, as a share of full copies'.

| Where an image is kept | Room | Why not |
| --- | --- | --- |
| At its source alone, with caches | 0 | A thousand VMs depend on three nodes for good. |
| Once on each node | 2% | Stores share nothing. A read would cross to another shard's thread and back, and a count of users across several logs can't be changed atomically. One shard's write-off would cost the others their clones. |
| Once on each shard, as a volume that the protocol knows | 32%, or 2% if placed together | `may_release`, repair, salvage and the catalog's rebuild would each need a second kind of copy. |
| **Once on each shard, hidden in the store** | **32%, or 2% if placed together** | Chosen. |

For the target fleet, one image on all 1,600 shards is 4.8 TB, or 3.6%. By node it would be 0.2%.

## Decision

**Only the store knows that blocks are shared.** A clone is layered as if it had a snapshot at entry 1 that can't be deleted, and that bottom layer is
another volume of the same store: its *base*. To everything above the store the clone still has those blocks as its own, with version 1. So fills, repair,
moves, write-offs, remnants and the catalog's rebuild have no new rule, and "whole" means what it did.

- **A base's flaws are its heirs' flaws** (`store/heir.rs`). Whichever clone fetches a block first has mended it for all.
  A flaw counts only where the clone or one of its snapshots still inherits the block. Otherwise no write could ever mend a lost one.
- **A base takes only what it lacks** (`jobs/heirs.rs`), from the origin or from a member. Guests' writes and trims go to their own layers.
- **A base goes in the change that removes its last heir,** replica or remnant (`index/bases.rs`). There is no stored count, timer or message.
  The simulator judges that rule after every act, and catches a base that goes early or is taken for another.
- **A base is named by what fixes its contents,** and by no hash (`proto/base.rs`). That is usually its snapshot. But Cinder clones a volume, and so its cached images,
  by way of a new snapshot each time. So all snapshots of a detached volume since its last change have one name, made of its generation and that change's index.
  The index alone would do, but for trusted old disks, after which it can recur.
- **Placement** sends a base's clones to one shard of each node until those have 64 each, and then to the next. That is about a shard's share of the target
  fleet. A move prefers a shard with the same index, as it always has.
- **Room** is reserved once for each base on a shard. The planner counts a clone's base only on [a shard that lacks it](bugs/H99-clones-are-not-rebuilt.md).

A clone of a remnant, which includes every salvage, takes a full copy: a remnant may lack blocks for good. So does a clone that version 18 made.

## Results

From `compare/clones.py`: six nodes in memory and an image of 64 MiB. Nodes, hosts and fio shared eight cores of a busy machine, so times are rough. Three runs.

| | Result | Goal |
| --- | --- | --- |
| Room of 100 clones | 384 MiB, or 2.0% | 5% |
| 1,000 clones | Made in 1.0 to 3.1 s, and full after 2.2 to 4.9 | 10 s |
| Reads, clone over plain, by medians of three | 4 KiB at depth 1: 0.90, 0.95, 0.90. At depth 32: 1.01, 1.01, 0.90. 1 MiB: 0.92, 1.05, 0.95. Repeats differ by more than that | 1 |
| A bystander's write p99 while all 1,000 read, over the calm one | 1.2 at 0.5 GiB/s in all; 6 at 1 GiB/s; 10 at 2; 18 and 41 unlimited | 2: **missed** |

The storm reads local drives alone. What it runs out of is CPU: each reader is within its [share](cpu-shares.md), and one turn serves them all.
Beginning only 256 KiB of long reads in a turn (24020ed3, since removed) took that p99 from 42 to 22 ms, and the storm from 2.4 to 1.7 GiB/s, in one run each.
That machine could not tell long turns from its own want of cores, and [it was the turns](boot-storms.md).

Plain volumes took 335, 346 and 334 µs of CPU for a request at 888f33a9, and 346, 343 and 333 at its parent, run side by side.

## What it costs

- At version 19 a base stays whole until its last clone on that shard has gone. From version 20 it [keeps only the extents that a clone needs](bugs/W250-a-deleted-image-is-never-freed.md).
- A clone of a clone's snapshot has a base of its own, and shares nothing with its parent. A revert copies the blocks that it brings back.
- Clones of one snapshot get a second base if its volume was detached for some of them and has been attached since.
- A read of both own and inherited blocks waits for the drive twice.
- The planner overrates what moving a clone frees.

## What went wrong

- An unreadable block that every heir had overwritten was nobody's flaw, so nothing repaired it, and a drive's drain never ended.
  One seed in 700 found that, and so did a review. Such a block or page is now given up once it must leave the log or a drive.
  The first cure gave it up at any failed read, and the judge of sound disks refused that.
- Such blocks stay damaged, and pass to the bases of new replicas. A base then kept an unreadable page for their sake, and its clones were never whole again.
  The same oversight twice: every rule that waits for repair must ask whether anyone needs the block.
- The simulator's controller had never deleted a clone that was still filling, and left its pin behind.
