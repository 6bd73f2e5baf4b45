# T15: with a failing drive on every node, and the others nearly full, writes wait or get ENOSPC

**Fixed, but for devices that are truly full.**

## How it showed

A tester of [H3's last fix](H3-detours-use-up-the-slabs.md) had three nodes of two drives, 78% full. One drive of each failed all of its writes, and I/O stalled for 21 s, until that ended. It had been 5 s before the fix.
Where they refused all but their headers, one was written off, its node became full, and an overwrite got ENOSPC. The earlier code had stalled for 22 s. Nothing was lost.

## Causes

**The stall.** An overwrite of a block on the failing drive needs new room on the sound one. At the stall, that one had used 247 of the 256 MiB that were its half of `capacity`. Its file system had plenty.

**The write-off.** Once a drive has refused data, all writes keep off it. With nothing tried for 2 s it passed for sound, since it took its marks, and so justified another node's write-off.

## Fix

While a drive is failing, the sound ones take what they need beyond their parts of `capacity`, as far as their devices have it, and each up to the whole. The node's data is still limited by `capacity`.

A drive that refuses data is tried every 100 ms with one block in a free slab. It counts as failing until that or another write succeeds. One with no free slab is forgiven after 2 s, as before.

## What is left

If the sound devices themselves are full, no drive can take the write. It is held, as in any outage, until a drive recovers, is added or is written off. That can't be prevented, short of keeping a whole drive's worth free on each node.
Trims wait with it. Small writes come to that sooner than they must: 4 KiB writes filled 44 MiB with 14 MiB, half of it for the failing drive, since a full log is not compacted.

A drive that fails for over 10 s beside a node whose drives all work is written off, even if its node is then full. With two such nodes a volume gets ENOSPC, as promised, until they have room.

## Tests

`a_sound_drive_takes_more_than_its_part_of_the_capacity_while_another_refuses_writes` and `a_drive_that_takes_only_roots_and_marks_counts_as_failing_until_it_takes_data`, which each fail without the fix.
Expected to fail: `a_nearly_full_node_goes_on_committing_beside_a_drive_that_fails_every_write`, whose devices have no more room.

## Cost

A node's drives may together take more than `capacity`, by as much as has moved off a failing one. That goes back only as the blocks are trimmed or written again.
An idle node's drive that refuses data is now written off after 10 s, as a busy one's is.

## Review

A tester reran the first case, with a drive of each of three nodes refusing data for 25 s at 78% full. The longest wait was 0.2 s, nothing was written off, and all data read back after a restart. By reading, a trial's slab is not used again while its write is under way, nor freed on a drive that has taken its drive's number.

## A second look

Nothing more was tried. Once the sound devices are full, only one node can flush a write, so an answer would break P1. The part that is Baton's is the log that is not compacted, which brings that moment sooner.
