# Loose blocks

## Status

Current, from version 21. Promotion [no longer goes through the log](sliced-walks.md), and the rows [take less memory](packed-index.md).

## Problem

Each [layer](layers.md) took space in units of 64 KiB. A day's overwrites are scattered, so most of a snapshot's units held one block.
On nodes that were 80% full, one snapshot and 1% of scattered overwrites gave ENOSPC: 17 MiB of writes took 249. A week of dailies doubled a volume.

## Options

Units of 16 KiB were only modelled. They gave 1.29 to 1.45 bytes for each live byte, with four times the pointers for all data.

The other way is to give a sparse unit no home. Each of its blocks takes a 4 KiB *cell* in a unit that it shares with any others, as pages do, and its row lists the cells.
The question is then how many blocks a unit may have before it takes a home. We planned on eight, and built both eight and twelve.

The figures are from `costs::loose` in the store's tests: one shard, a volume of 512 MiB, and a page for every row. They are counts, and do not vary between runs.

| Space for each live byte, in the second week of seven dailies | Homes only | Eight | Twelve | Ideal |
| --- | --- | --- | --- | --- |
| 1% a day, in 4 KiB writes | 2.054 | 1.089 | 1.089 | 1.070 |
| 2% a day, 4 to 16 KiB | 1.934 | 1.161 | 1.161 | 1.139 |
| 5% a day, 4 to 16 KiB, and 80% of them to 5% of the volume | 1.824 | 1.338 | 1.285 | 1.260 |

| A clone's space for each byte that it has written | Homes only | Eight | Twelve |
| --- | --- | --- | --- |
| 5% of it, in 4 KiB writes | 11.4 | 1.08 | 1.08 |
| 5%, skewed as above | | 1.30 | 1.08 |

Then we overwrote a volume of 200 MiB after one snapshot, by 4 to 16 KiB at random, and let write-back finish after each tenth of its size.
Each entry is the space for each byte in the layer; the device bytes for each byte written so far; and the operations to read a MiB in order.

| Blocks overwritten | Homes only | Eight | Twelve |
| --- | --- | --- | --- |
| 18% | 4.13; 2.03; 36 | 1.07; 2.07; 39 | 1.00; 2.03; 39 |
| 45% | 2.19; 2.04; 65 | 1.30; 2.36; 80 | 1.02; 2.10; 85 |
| 63% | 1.59; 2.04; 70 | **1.34**; 2.61; 83 | 1.07; 2.26; **106** |
| 80% | 1.26; 2.05; 61 | 1.22; 2.58; 64 | 1.11; 2.55; 93 |
| 91% | 1.10; 2.05; 42 | 1.10; 2.43; 43 | 1.07; 2.61; 55 |

## Decision

**Twelve.** A home then holds at least 13 blocks, so no pattern of writes takes more than 1.23 times its size, apart from pages. With eight that was 1.78, and even uniform writes passed our goal of 1.3.
Twelve also writes less until a layer is 80% full. It costs up to 45% more operations for long reads of such a layer, and more memory. The two differ only in `LOOSE_BLOCKS_MAX`, which is part of the format.

- **A block is loose, not a unit.** A row lists its loose blocks, each with its cell or with none yet. So what a row is owed follows from the row alone, and old rows are valid as they are.
- **No record says that a block is loose.** Replay decides it again, by the version that the record is stamped with. So a write's record is no longer than before.
- **A cell is overwritten in place,** as a home is. So an overwrite needs no room, and write-back has one rule for both.
- **The thirteenth block is owed a home from the moment that it is logged,** beside the twelve cells. It goes there by itself. The others are read from their cells until [promotion](../crates/store/src/promotion.rs) logs them again.
  So no accepted write waits for that. Copying them straight to the home would save a write, but could overtake write-back's newer version of a block.
- **A guest's writes to the bottom layer take homes.** A volume without snapshots mostly fills its units, and loose blocks would cost it up to 30% more device bytes, as above. So its counts are as they were.
- **A merge never takes a home.** Two rows' cells stay as they are, even in the bottom layer and even if they are more than twelve. Otherwise deleting a snapshot could fill a node.
- **So repair makes loose blocks in any layer,** of a volume that has ever had a snapshot or a base. Otherwise a copy could take 16 times what its source says.
  Replicas can then differ in layout, so for such a volume an overwrite is judged by its blocks, on which they agree.
- **A node has no more rows with data than it has units.** That was so by itself before. It is now charged, as the rows of trims are.

With seven dailies, for each block written:

| Homes only, and now | Device bytes written | Read | Operations |
| --- | --- | --- | --- |
| 1% a day | 4.76, 4.75 | 6.56, 6.42 | 3.49, 2.41 |
| 2% a day | 4.33, 4.33 | 4.70, 4.64 | 1.48, 1.09 |
| 5%, skewed | 3.43, 3.45 | 3.10, 3.06 | 1.02, 0.82 |

Operations fall because new cells lie side by side. A cold 4 KiB read is still one trip, of two operations.

### Memory

A loose block takes 7 bytes in its row, and about 2 in the shard's map of cells. We counted the heap of a store that had just been opened, at two sizes, and took the slope. The number of rows does not change.

| Bytes for each live MiB, and for each row | Homes only | Now |
| --- | --- | --- |
| No snapshots | 50, 50 | 50, 50 |
| 1% a day | 973, 130 | 1,023, 136 |
| 2% a day | 993, 139 | 1,205, 169 |
| 5%, skewed | 788, 139 | 1,159, 204 |

But a node now holds up to 1.9 times as much live data. So a full one with a week of dailies needs about 1 GiB for each live TiB, and most of that is rows which only snapshots read.

## What went wrong

- **We thought that cells, being all alike, needed no cleaner.** But no home can use a free cell, so a trim or a deletion among interleaved cells gave a full node nothing back.
  [Compaction](../crates/store/src/compaction.rs) now empties the sparser units once one cell in nine is free, or one in 65 on a full node. Rolling snapshots never set it off, since a day's cells are freed together.
- **Our first skewed pattern was too mild,** with 80% of the writes to a fifth of the volume. It promoted nothing, and eight looked as good as any number.
- **A failed write first moved every block of its unit.** That freed the unit, which the pool handed straight back with its bad sector. Now only the failed blocks leave, and the unit takes no more.

## What a tester found

A tester who wrote none of it found no lost, mixed-up or leaked block, on real processes and together with [rewinds](rewinds.md).

Three guests made scattered writes and trims, often 11 to 13 blocks to a unit, between snapshots, deletions, clones and reverts. Ten seeds made 407,000 requests and 547 reverts to the newest snapshot.
Volumes and snapshots were compared with a model 1,700 times, whole, and with each node down in turn. Deleting everything then left 0 bytes in use.
The faults were kills of one node or all, pauses, reboots, emptied and old disks, rot, drained and lost drives, removed nodes, and nodes that were nearly full. Two runs began on 0.3.0 and finalised under load with a node away, one of them after a rollback.

| Case | Result |
| --- | --- |
| 1.5% of the data overwritten after one snapshot, on nodes that were 80% full | 24.5 MiB took 24 |
| Two volumes' interleaved cells fill the nodes | ENOSPC came at 92%, and no overwrite was refused. A trim, a revert or a snapshot's deletion let writes go on |
| On full nodes, a burst of thirteenth blocks | The nodes reached 92.1%, and a neighbour's overwrites went on |

A deleted volume that still has a snapshot frees nothing, though nothing can read its top layer. A rewind before the deletion would free that.
A second tester added [power cuts, failing writes and two shards](sector-masks.md#what-a-tester-found).
