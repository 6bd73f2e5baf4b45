# A snapshot begins a layer

**Status:** current. It extends [the log with homes](log-with-homes.md) and [catch-up by version](catch-up-by-version.md).

## Problem

The store writes blocks back in place, and repair keeps only the highest version of each. A snapshot needs older versions to stay,
on every replica, through catch-up, rebuild, a lost drive and salvage. Taking one must copy nothing. Deleting any must free its
space. A volume with none must pay nothing.

## Options, weighed on paper

| | A first 4 KiB write costs | Who must know of snapshots | Deleting |
| --- | --- | --- | --- |
| Copy the map, count references to units, and copy a shared unit on its first write | 17 blocks | Write-back, recovery, the drain of a drive, and every loss: a unit has many owners | Drops counts |
| Keep the volume in place, and move each old block out before it is overwritten | 3 blocks, and write-back waits for a read | Write-back, and a trim | Merges into the older snapshot |
| **Begin an empty layer, whose units hold only what was written since** | **1 block** | Reads and repair | Merges two layers |

## Decision

Layers. A snapshot is only an index of the log, and a version belongs to the layer that was on top when it was written.

- **A layer is more rows in the same map.** A row's key is now a layer and an extent. Every unit and page still has one owner. So
  write-back, folding, checkpoints, recovery, the scrub and a drive's drain and loss are as they were, and no count of references exists.
- **The top layer is never renamed.** A snapshot adds an empty one above it, so taking it costs the same at any size.
- **A row above the bottom has 32 more bytes, for the blocks that it holds.** So a read finds its layer, and `since` its changes,
  without reading a page. Trims are held too.
- **Gaps stay with the extent,** and are spans of versions as before. A patch carries each version that a snapshot keeps, and the
  receiver files each in its own layer. A patch that would outgrow 256 blocks ends at a snapshot, and says where to go on.
- **A replica takes no patch or early trim from one that has applied a later change of snapshots.** That one rule keeps a block from
  the future out of a layer that is about to be frozen. It also keeps a replica from taking merged versions for a snapshot that it still has.
- **A deleted snapshot's layer sinks,** a row at a time, and each replica at its own pace. Rows, whole units and blocks in the log only
  change owners. Data is copied only where both rows have blocks at home in one unit.

- **Space is counted on demand, 1,024 rows at a time.** One pass over all of a volume's snapshots held up its shard for as long as that took.

### What it costs

One store in memory, with 128 MiB of data, on a busy machine. CPU time for each 4 KiB request, in three runs taken in turns:

| | Write, µs | Read, µs | Operations for a read |
| --- | --- | --- | --- |
| Before | 7.7, 8.5, 8.7 | 3.4, 4.2, 4.2 | 1.09 |
| With no snapshot | 7.7, 7.9, 9.6 | 3.6, 3.6, 5.2 | 1.09 |
| Under 64 snapshots, with 1 MiB of scattered writes after each | | 11.8, 14.2, 12.5 | 1.09 |

That read searched the map once for each layer, twice over, and at depth 32 took 1.6 to 1.8 times as long as one with no snapshot. Each extent now has a
*stack* of its layers' held blocks, side by side in memory, for 40 bytes a row. That brought it to [1.1 times](earlier-figures.md#snapshots).

**Scattered writes take up to 16 times their size,** since each layer gives a block a whole 64 KiB unit. Those 64 MiB took 962 MiB.
A node's own count has this, and refuses writes in time. The space that `show` gives for a snapshot counts blocks, and so can be too low.
Packing a frozen layer's sparse units would mend it, and is not built.

A long read of blocks that lie in many layers takes an operation for each run of them, until the snapshots are deleted.

## What went wrong

- We first meant to repair one layer at a time. But replicas sink at their own pace, so their layers differ, and a sender could vouch for a
  span whose last write it kept in another row. Patches now speak of versions between snapshots, which all replicas share.
- A read that failed just after its row had sunk left an unreadable block on record for a row that was gone, so its extent was never sound again. The
  simulator found this once in 7,000 seeds.
- A trim that ends within a block was always taken on a full disk, since it replaced a block. Under a snapshot it needs a unit, and is now refused.
- "Snapshot" also names what a target sends to a replica that is behind, as in Raft. Its type had to become `CatchUp`, but the comments on replication still use the word.
