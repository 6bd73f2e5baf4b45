# T10 and T11: a node's start made its flushes one after another

## How it showed

On drives whose flushes take 0.3 s, I/O waited for 13 s after all three nodes were restarted at once. The outside check found that (T11), and before it a stall of 24 s in `random-cramped-rare`, seed 28633 (T10).

## Cause

A start flushed each file of each drive in turn, and then wrote each copy of each shard's root durably. With two drives and two shards that made 40 flushes.

## Fix

The drives are opened side by side, and so are their files flushed. All roots are written first, and then each drive is flushed once, side by side. If that fails, each place is written durably by itself.

## Tests

`writes_resume_within_ten_seconds_of_a_start_on_drives_whose_flushes_are_slow`. T11's two scenarios now stall for 1.2 s.
In two runs of T10's seed the longest stalls were 2.6 and 5.5 s. A seed does not fix the timing, so it is inferred that the 24 s had this cause alone.

## The clone that got 404

Both runs still report a clone's attachment that got 404 (C7), and writes that got ENOSPC (C16). Each clone had been refused with 507 just before, which the checker does not look at.
In the second run the nodes' fullness was read twice a second, and two of them were at 91.8% and rising when the refusals began. So they were full, and that scenario does not tell its judge that they may be.

## Cost

A start uses a thread for each file for a moment.

## Review

A tester reran the case that showed T11, with flushes of 0.3 s and all nodes restarted: the longest wait was 1.4 s, where it had been 13.1 s. By reading, a root that is written without a sync marks its file as changed, so the flush covers it, and a drive whose flush fails has its copies written again. A random run of 5,400 steps, with power cuts soon after starts, two cores and two drives, lost nothing. No break.
