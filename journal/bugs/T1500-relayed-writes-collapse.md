# T1500: relayed writes collapse at a busy target

## Status

Fixed. It was the rest of [T986](T986-relayed-requests-starve.md).

## Who found it

An independent tester.

## How it showed

Busy hosts could not reach a node, and went through its followers. Up to 85% of what they sent was resends, and the drives logged those too. Writes waited for up to 16 s, where the queue needed 3.

## Cause

1. A target dropped a relayed write that it had no memory for, and took the ones behind it. Those were logged on three drives, and then turned away as out of order.
2. A follower left a host unread while 8 MiB of its relayed requests were unanswered, for up to a second each. So a busy host got about 8 MiB/s through it.
   By the counters, a host that was alone in being cut off lost nothing to the first cause. We take it that its `Locate`s stood behind its data, so that it kept changing to the other follower and sending everything again.

## Fix

1. The rest of a round is dropped with its first write, and the sender joins [a queue](../../crates/core/src/shard/overflow.rs). In its turn, room is set aside for what it has lost, and it is told to send again. Light volumes pass that queue while it moves.
2. A relayed write takes none of a follower's memory once it has been sent on. So it counts against the follower's limit only while some peer's connection is backlogged.

No message is new, so older agents gain too.

| On drives of 40 MB/s: MiB/s served; the longest wait, s | Six hosts are cut off | One is |
| --- | --- | --- |
| Before | 15; 15.5 and 16.3 | 26; 11.5, 11.9 and 12.6 |
| Only dropping the rest of a round, one run | 13.5 s | 11.9 s |
| **Now,** on a debug build | 34; 4.2, 4.3 and 4.4 | 34; 6.4 |
| No cut | 35; 4.9 | |

Those disks were of 2 MiB, and were written through two connections. Since overlapping writes [wait for each other](L1301-a-replay-undoes-another-connections-write.md), the same load has 7.6 s with no cut, and 9.7 to 10.8 s with six.
Each write in a chain of overlaps stands in the queue again. That is another cause, so the case here writes through one connection, and has 4.1 to 4.5 s where it had 15.3. With disks of 8 MiB and two connections it still had 8.3 and 10.1 s.

## What it cost

While a target has more relayed writes than memory, each crosses the links twice.

## Tests

The scenario `writes_that_are_all_relayed_keep_the_drives_busy_with_what_lands`, the tests in `overflow.rs`, `relayed_writes_wait_for_answers_only_while_a_peer_is_backlogged`, and the case [`relayed_writes_collapse`](../../crates/baton/tests/cases/relayed_writes_collapse.py).
