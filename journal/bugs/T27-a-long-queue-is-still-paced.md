# T27: a well disk's long queue is still paced for the sake of a slow one

It was what was left of [T25](T25-pacing-for-a-slow-disk.md), and came with [T5's fix](T5-a-hosts-narrow-link.md).

## How it showed

A tester of T25's fix stopped the agent for 1 s in every 3, beside a disk on slow drives. A well disk's 512 small reads waited 15 to 16 s, and 1.1 s before there was any pacing.
With narrow paths to the slow disk's nodes, and no fault of the host's, 32 writes of 4 MiB waited 9 and 16 s.

## Cause

By reading: a disk is let off once it holds a request that is 5 s old. But a paced disk takes only four from its socket, so none gets old there.

## Fix

The pace is worked out for a queue of 32, so it now holds for just that many. A paced disk takes up to 36 pieces from its socket. While more than 32 wait, it sends as its credit allows, like a disk that is not paced.
No queue then waits longer for other disks' sake than one of 32 does.

| The well disk's longest wait, s, in one run of the tester's script | Before | After |
| --- | --- | --- |
| The agent stopped for 1 s in every 3, and 512 small reads | 16.1 | 1.6 |
| For 2 s at a time, and 256 reads | 17.9 | 5.3 |
| For 3 s in every 5, and 32 writes of 1 MiB | 17.6 | 7.5 |
| Narrow paths to the slow disk's nodes, and 32 writes of 4 MiB | 15.9 | 3.9 |

## Test

`a_slow_disk_holds_up_no_long_queue_of_another_on_a_host_that_is_often_late` failed without the fix, at 12 s.

## Cost

A paced disk may hold 9 MiB of requests that it has yet to send, where it held four requests. On a narrow link, a VM with a deep queue or large requests is paced only in part, and takes more from the others.

## Review

A tester compared the builds before and after the fix on a host's narrow link, and found no regression. With 200 ms of delay and 4% of loss, the longest waits in seven runs were 6.7 to 13.3 s, against 6.4 to 16.7 s before: that is T5. Four other kinds of narrow link differed by at most 2 s, in one run each.
Beside two disks with 32 queued writes of 1 MiB, or 256 of 128 KiB, small VMs waited at most 8.4 s, against 10.4 s before, in three runs of each build. In one of the three they got 30% fewer requests done. The large writes themselves waited 11 to 13 s, against 10.5 to 14.5 s. Nothing was lost or read wrong. The cores were shared, and often full.
