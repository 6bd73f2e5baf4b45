# T27: a well disk's long queue is still paced for the sake of a slow one

**Open.** It is what is left of [T25](bug-T25-pacing-for-a-slow-disk.md), and came with [T5's fix](bug-T5-a-hosts-narrow-link.md).

## How it showed

A tester of T25's fix stopped the agent for 1 s in every 3, beside a disk on slow drives. A well disk's 512 small reads waited 15 to 16 s, and 1.1 s before there was any pacing.
With narrow paths to the slow disk's nodes, and no fault of the host's, 32 writes of 4 MiB waited 9 and 16 s.

## Cause

By reading: a disk is let off once it holds a request that is 5 s old. But a paced disk takes only four from its socket, so none gets old there.

## Fix

None has been tried. Left to try: let a disk off that has had a backlog for that long, if its own path shows no queue.
The pacing stays meanwhile. Without it a host's narrow link alone stalls disks for up to 40 s, and this takes two troubles at once.

## Test

Expected to fail: `a_slow_disk_holds_up_no_long_queue_of_another_on_a_host_that_is_often_late`.
