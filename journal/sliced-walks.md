# No turn grows with the node

## Status

Current.

## Problem

A shard answers nothing during a turn. Some turns walked a whole index or a whole volume ([T203](bugs/T203-walks-in-one-turn.md)), and merges and checkpoints ran flat out ([T204](bugs/T204-merges-disturb-neighbours.md)).

## Options

**A write-off** has to change most rows, and replay must give the same index.

| Option | Verdict |
| --- | --- |
| Record the loss at once, and apply it to each row as that is next touched | Every reader of a row would have to apply it too, and no count would be right meanwhile. |
| Sweep first, and then forget the drive without a look | A merge or an unapplied entry can put the drive's places in a row that has been swept. Each such way would need its own rule. |
| **Sweep first, note each swept row that comes to point there, and end with the old change** | Chosen. All changes to a row pass one function, so nothing gets by. The notes only make the last change quicker, so replay needs none. |

Until the sweep ends, the shard has the drive as it did while that was failing. That state was already safe and tested, and the node reports it so.

**A merge's copies** went through the log, since only write-back could write to a home in use.

| Option | Verdict |
| --- | --- |
| Write over the lower row's hidden blocks, and then merge the rows | The scrub, a drain or a restart would find those blocks wrong in between, and call them rotten. |
| Write the whole unit anew | Sixteen blocks for each one. |
| **Merge the rows first, leave the loose blocks in their cells, and promote them** | Chosen. Their places in the home are then nobody's, and promotion needs no log either. |

Where both rows have a home for one unit, the upper's blocks still go through the log. Those units are at least 13 blocks full, and most are whole, which needs no copy.

**The pace** is 64 MiB/s for each shard, where an operation counts as 16 KiB. That is 900 rows of a daily in a second, and a shard of 12.5 TB needs 145.
It rises with the data, and with the number of a volume's layers that wait. A node that is short of room does not wait at all.

**A checkpoint** takes half of the log's room in place of a sixteenth, if that is what it needs to let twice its size of other changes through. Those now count towards the next one, so replay is little longer.

## Decision

| Walk | Now |
| --- | --- |
| A write-off | 64 rows in a turn. A drained drive needs none |
| What has changed since an entry; a volume's last change; its extents with data | Read from each chunk's summary. Only a chunk with both earlier and later versions is opened |
| A checkpoint's frozen copy; a rewind; a removal | A pointer for each GiB of each layer. The rows are freed a chunk at a time |
| Merges, compaction, promotion, folding, a drain | Paid for from [the turn's budget](one-budget.md) |

## Numbers

All are from a busy machine. By `scale walks`, on a shard of 0.1 TB with seven dailies and eight volumes, in CPU time:

| | Turns | p99 | The longest |
| --- | --- | --- | --- |
| A write-off | 9,608 | 0.4 ms | 23 ms |
| A merge | 13,738 | 0.3 ms | 0.8 ms |
| What has changed in one volume | 1 | | 1.1 ms |
| Freeing a volume | 1,208 | 0.6 ms | 1 ms |

On real processes, deleting a snapshot of which 40% had been overwritten copied 663 MiB in 19 s. A neighbour's p99 went from 8.8 to 13.6 ms, which is 1.55 times, where it had risen five times. That is one run of a development build, so the goal of 1.5 is not shown either way.

## What is left

- An emergency checkpoint is one turn by design. So is the doubt of a whole store, which reads every chunk's summary.
- A rewind goes through all of its volume's missing blocks and masks. Checkpoints [no longer do](bugs/T239-missing-blocks-in-one-record.md).
- A catch-up over a time in which every chunk has changed opens them all.

## What a tester found

On real processes, guests overwrote scattered blocks while snapshots were taken, deleted, cloned and reverted to. Every read was right, and no node counted a damaged block, through eight blackouts that dropped unflushed writes, five write-offs on running nodes, and an upgrade from 0.3.0 with crashes. With rot on one node, every read was right too. The scrub's saved place was not tried.
