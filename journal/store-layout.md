# The store: one journal, and data written once

**Status:** replaced by [a log with homes](log-with-homes.md).

## The problem

The starting design journals each write and later copies it into place. In the drain, twelve shards
append 43 MB/s each to one device that does 2.7 GB/s, or 111,000 random 4 KiB writes a second (fio).
Copying into place is up to 126,000 more block writes a second, in the way of the commits whose p99
is the project's first number. So a block stays where its log entry put it, and applying the entry
only changes a map. What that costs is a cleaner ([store-cleaner.md](store-cleaner.md)).

## Frames

A frame is one header block that holds changes, and then their payloads. A header that grew with
its contents would leave a payload's place unknown until the commit, but an entry may be applied
before this replica has flushed it. With a fixed header the place is known at once. A change too
long for a block runs on over several frames, so notes and bitmaps need no second mechanism. The
price is 4 KiB a commit: the journal is 1.15 to 1.28 times the data appended (measured).

Applying is a change of a few bytes, in order with the rest. We had meant to coalesce these for
each volume; at that size it gains nothing, and "a restart finds a prefix of the calls" stays true
by construction.

Four things must not be taken for each other:

| | How it is told |
| --- | --- |
| A torn last commit | Nothing later says that it was flushed. Its payload's checksum decides. |
| Damage before the end | Each header says how far the journal was flushed. Replay searches the rest of the segment and the next for one that speaks for the missing frame. It keeps the prefix, and reports `cut_short`: an old disk. |
| Leftovers of an earlier run | Each opening raises a run number in the superblock, and records where the journal ended. |
| A tenant's data | Headers carry a random salt that never leaves the disk. |

Damage to the very last commit looks like a torn write. Only the witnesses' marks catch that
([old-disks.md](old-disks.md)).

## Checkpoints are part of the journal

Options: a copy-on-write tree with a root; a snapshot file written from a frozen copy; or images
of small parts of the tables, put in the journal among the other changes. We took the last. Each
piece is exact at its own place, and replay overwrites whatever it had for that part. Nothing is
frozen, no turn of the loop does more than 32 small steps, and there is one write path and one
recovery path. Live calls and replay go through the same function, `Tables::make`.

Headers have no second copy. If one inside the latest checkpoint is damaged, opening tries the
checkpoint before, which works unless its segments have been reused. Otherwise the disk is refused,
and its replicas are rebuilt.

## Maps

Memory holds a row for each extent that was ever written, and a bounded cache of 4 KiB pages.
Changes are deltas that need no page, because the higher version wins whenever the two meet. So
neither applying nor replay ever reads a page. Checkpoints fold the deltas into new pages.

Measured with a million extents, which stand for 1 TiB (`--example drain -- --sparse-extents`, on
tmpfs, on a busy machine): 93 MiB of memory and a restart in 0.22 s. By extrapolation, 100 TB on a
node is 9 GB, and a 6 TiB shard loads its checkpoint in under 2 s. It then replays up to about 17
times the checkpoint's size, some 2 GB. We have not run at that size.

The slope, later and on the real disk (00be67e, one shard, one run each):

| Extents, in millions | 0.25 | 1 | 2 | 4 |
| --- | --- | --- | --- | --- |
| Memory, MiB | 29 | 91 | 176 | 369 |
| Replayed, MiB | 61 | 91 | 100 | 478 |
| Restart, s | 0.34 | 0.51 | 0.85 | 2 |

100 TB is 95 million full extents, so 9 GB; extents that are half empty double that. At half a second
a million, four shards restart in 12 s. Just before a checkpoint they would replay about 30 GB between
them, and by a rough fit take 17 to 26 s. Fewer than four shards could miss the 30 s.

There is room for snapshots: a row's base is an enum, a slot has unused kinds, and the cleaner asks
the maps what is live instead of trusting counts.

## A hole in repair, found while writing `gather`

A patch was to carry the blocks whose version lies in the receiver's gaps. If a block was written
in a gap and again afterwards, the sender has only the later version and would send nothing. The
receiver would close the gap and hold a stale block as sound, until it applied the later write. So
a patch also carries every block whose version lies past the gaps.

## Tests

A model test makes random calls on a disk that reorders, fails and tears writes, and checks every
answer and every restart. It found one bug: a fold that was waiting for its page outlived its
volume, and left a row in the next volume of that id.

We then planted eight faults, to see that the tests can fail. Six were caught. Reusing a segment
under a read, and dropping a checkpoint's journal before the next was in the superblock, were not:
both need one operation to be very slow. Each now has a test. Writing the first showed that one
slow read held back the reuse of every segment, not only its own.

## Libraries

- `io-uring`, not `compio`: the shard has its own loop and wants only a queue and a descriptor.
- `crossbeam-channel` for the threads that stand in where io_uring is forbidden, which share one
  queue. `rustix` for the few system calls, without `unsafe`.
- `postcard` for changes, as on the wire. `roaring` for gaps, so that a snapshot costs a bit for each
  extent. `lru` for the page cache. `proptest` for the model test.
