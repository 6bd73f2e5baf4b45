# T260: a write waits for just over 10 s when a starved and lossy fleet loses a rack

## Status

Open, in about one seed of two hundred. Its worst cases were [the simulator's fault](#the-write-of-113-s). No answer is wrong, and only the lost rack's targets move.

## How it showed

In the simulator every machine is starved for a third of the time and loses 4% of its packets. One host is also 200 ms away, on a link that is too narrow. A rack is then cut off.
Changes to the store and to silences altered what the seeds do, and seed 0 of that test then had a write that waited for 10.2 s.

| Longest wait, s, seeds 0 to 7 | Mean |
| --- | --- |
| bca39853: 8.0, 7.4, 5.6, 7.9, 8.1, 7.6, 8.0, 9.7 | 7.8 |
| cc6224a4: 10.2, 8.2, 5.9, 8.8, 8.5, 8.8, 7.4, 7.1 | 8.1 |
| With the fix of [T220](T220-a-long-shortage-of-cpu.md): 6.9, 7.5, 8.0, 9.3, 8.9, 7.9, 7.1, 7.8 | 7.9 |
| Its seeds 8 to 15: 7.5, 7.0, 7.6, 8.2, 7.4, 9.3, 9.9, 5.7 | 7.8 |

These means are alike, and show no regression. At 3295cc4e, which also [runs ahead](../running-ahead.md) of a slow follower, seeds 1 to 3 had 6.9, 7.4 and **11.3**.

## Cause

Three seeds were traced. In each the write was the distant host's, and its wait was a sum:

| Seconds | Spent |
| --- | --- |
| About 2 to 3 | In the disk's queue before the cut, behind the narrow link |
| About 2 | Until the followers lost the target. A starved fleet [waits that long](../remembering-starvation.md) |
| 1 to 2 | Until both had heard each other for long enough to vote, and the election |
| 1.3 to 3 | From the new target's announcement to the first resent write. All of the host's orphaned disks resend their whole queues on that link at once |

## The write of 11.3 s

We suspected running ahead. It plays no part: that write was never held at a target.

| Seconds | Spent |
| --- | --- |
| 2.4 | In the disk's queue before the cut |
| 4.1 | Until the new target announced itself |
| 3.9 | On the host's connection to that target |
| 0.9 | Until it was committed and answered |

For 2.7 s of the third, that connection carried about 100 KiB, though the link was over half idle. Those were exactly the seconds in which the new target was starved.
The simulator passed a packet over a narrow link only during its *receiver's* turn, and the next had to wait for the link. So a starved node got one packet in a turn at most. A real kernel goes on filling the socket.

Data now passes an uplink between a starved process's turns too.

| Seeds 0 to 31 | Mean of the longest waits | Seed 3 | Over 10 s |
| --- | --- | --- | --- |
| As it was | 8.0 s | 11.3 s | 10.6, 11.2 and 11.3 s |
| With sockets that fill | 7.1 s | 7.7 s | 10.1 s |

**The product is no quicker for this.** What is left is seed 17: 3.4 s in the queue, 3.8 s until the new target, and 1.5 s until the first answers. The rest of the answers then stood for 1.5 s on their connection, which is what three losses of one segment cost.

A narrow link *into* a starved node has the same flaw, and so has one to a process that is paused or has a slow CPU. That only makes those stories harsher. It was left, so that the seeds that have failed still do what they did.

## What was tried

A disk resent only what its credit covered, so that every disk's oldest write would go first, and orphans looked for a steady voter five times as often. That was worse: 8.2 to 12.8 s, with a mean of 9.6, and five of sixteen seeds over 10.
The likely reason is that the rest of the queue then took several round trips of the full link.

The two waits in the middle are what keeps such a fleet's targets in place.

## Tests

`the_unluckiest_write_keeps_the_promise…` runs seed 45, and is expected to fail. Three other tests have seeds 0 to 3, 17 and 90, with no mark.

Seed 17 showed it until the fixes after 0.4.0 changed its course, and now waits for under 10 s. That is no cure: of about 200 further seeds, seed 90 waited for 11.1 s, and the next worst for 9.5.
Since credit covers [pauses](../pauses.md), seed 90 waits for 7.4 s. Of 237 seeds, seed 45 then waited for 10.6 s, and the next worst for just under 10.
