# T220: a queue stands still late in a long shortage of CPU

## Status

Fixed. No answer was wrong. It was the tail of [T41](T41-half-the-cpu-at-the-peak.md).

## How it showed

Stored sizes changed what the simulator's seeds do, and seed 2 of T41's test then had a write that waited for 10.9 s. It had had 8.4 s in 0.3.0.
It fails in just the same way without loose blocks and rewinds. These are seeds 0 to 15, on the same code.

| Version | The median of the longest waits | Over 10 s |
| --- | --- | --- |
| 20 | 8.0 s | Seeds 2 and 12: 12.0 and 13.1 s |
| 21 | 8.1 s | Seed 2: 10.9 s |

So version 21 is not the cause. The code of 0.3.0 was run only on seeds 0 to 5, with 6.9 to 8.4 s. Three of those wait just as long at version 20 today.
Its [constants were chosen on nine seeds](../making-up-turns.md), so it probably has this tail too. That was not shown.

A wider run shows more. At cc6224a4, 6 of seeds 6 to 45 wait for 10.4 to 13.2 s, and seeds 28 and 43 move three and six targets.
Twelve of those seeds ran at bca39853 too, chosen mostly for having failed. Three waited for 11.3, 14.4 and 22.3 s, and seed 28 failed the check on moves or another before it.

## Cause

A host went around a target that was only busy. A saturated shard's turn outlasts the 400 ms after which its path counts as stalled. A follower that was busier still then delivered the target's answer to an old `Locate`.
The target had been heard directly since it gave that answer, but the host took the follower for the better way. It sent the disk's 32 writes again through the follower, and once more when the target's turn ended.

A copy that comes by another way is logged again, since the first one's answer may not get back. In the traced seed, one volume's log so had two entries or more for each write, and each needed a turn on the saturated paths.
The copies also lengthened both nodes' turns, from 0.7 s to as much as 1.8, which made more hosts do the same.

## Fix

Only a round of `Locate` that began after the target was last heard [races with its path](../../crates/core/src/agent/route.rs). No constant has changed.

| | Seeds | The longest wait, s | Over 10 s | Seeds that moved a target |
| --- | --- | --- | --- | --- |
| Before | 0 to 15 | 6.4 to 22.4 | 5 | 2 |
| After | 0 to 15 | 6.4 to 8.7 | None | None |
| After | 16 to 45 | 6.3 to 9.3 | None | 1, with one target |

The margin is still small. That one move was not traced.

## Tests

`a_busy_target_is_not_gone_around_on_a_word_that_is_older_than_its_last`. `no_queue_stands_still_late_in_a_long_shortage_of_cpu` has lost its mark.
