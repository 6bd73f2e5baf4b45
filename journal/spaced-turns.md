# A busy shard spaces its looks at the network

## Status

Current, but for [a limit on deep queues](adopting-under-load.md) and [a least sleep](needless-spins-and-sleeps.md).

## Problem

At the peak a shard's core is full however cheap a turn is, since it then takes more turns. Each costs a wake-up, a commit and a hand-over to io_uring's worker.
Here a round trip between two threads costs 7 µs of CPU on one core, and 45 µs between two.

## Options

`peak.toml` in memory on 32 cores, for 12 s, three runs each in turns. Each cell has IOPS for each busy core, and the write p50 and p99 in ms. The starred runs were in batches with much steal.

| 71a097d, not guided | | | |
| --- | --- | --- | --- |
| As it was | 3,159; 3.2; 43* | 3,428; 1.1; 3.4 | 3,330; 1.2; 4.1 |
| Yield to the worker after each turn | 3,246; 1.5; 8.1* | 3,412; 1.2; 3.8 | 3,355; 1.2; 3.8 |
| Yield before sending, so that one turn commits and answers | 3,384; 1.3; 5.5* | 3,492; 1.3; 4.4 | 3,342; 1.4; 5.5 |
| Commits 300 µs apart | 3,258; 1.5; 7.9* | 3,443; 1.3; 4.2 | 3,202; 1.7; 11 |
| Workers on any CPU | 3,429; 1.2; 4.0 | 3,346; 1.2; 3.8 | 3,143; 2.2; 11* |
| Yield before sending, and all turns 200 µs apart | 3,352; 1.7; 6.9 | 3,627; 1.5; 4.0 | 3,344; 1.7; 11* |
| The same, 400 µs apart | 3,684; 2.0; 5.3 | 3,934; 1.9; 4.3 | 3,406; 2.3; 243* |
| **Looks at the network 300 µs apart, and the drives heard at once** | 3,432; 1.7; 4.8 | 3,684; 1.6; 3.7 | 3,397; 1.8; 6.0* |

| A later, guided build, whose gap follows the load | | | |
| --- | --- | --- | --- |
| No gaps | 3,884; 0.83; 2.7 | 3,951; 0.78; 2.2 | 3,866; 0.81; 2.3 |
| Up to 250 µs, above a share of 0.55 | 4,022; 1.4; 5.2 | 4,251; 1.2; 2.5 | 4,237; 1.2; 2.6 |
| Up to 350 µs, above 0.45 | 3,699; 2.2; 7.5 | 4,448; 1.5; 2.7 | 4,301; 1.5; 3.0 |

### What the slowest writes wait for

A trial build stamped each message of `peak.toml` for 3 s. As agents saw them, writes had a p50 of 1.4 ms and a p99 of 2.4. Their VMs saw 0.25 and 0.4 ms more.

| Mean, µs | To the target | In it | To a follower | Its commit | Back | In the target | To the agent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All | 295 | 94 | 305 | 230 | 254 | 51 | 144 |
| From the p98 to the p99.8 | 511 | 236 | 492 | 447 | 417 | 96 | 209 |

No stage stands out. A shard has about 160 turns a second of over 400 µs, and a profile of such turns shows mostly large writes being decrypted, copied, sealed and sent. Only 9 to 19 are over 800 µs.
So the tail is three gaps, and a queue behind large writes on cores that are three fifths busy.

Each of these changes is by itself, in one binary with switches, for 7 or 8 s. Its profile was partly stale.

| | IOPS for each busy core | Write p99, ms |
| --- | --- | --- |
| As it is | 4,266, 4,336 | 2.89, 2.88 |
| No gaps, with the stamps | 3,675 | 2.45 |
| Gaps of 200 µs | 4,054 | 2.42 |
| A second look when a commit ends | 4,140 | 2.58 |
| CUBIC in place of BBR | 4,336 | 2.83 |
| Third copies deferred up to 10 ms | 4,353 | 2.84 |
| Yielding when a turn leaves no gap | 4,429 | 2.79 |
| Slices of 300 µs | 4,384 | 2.76 |
| **Another machine:** short messages sent first (696cc958), and a large write's background work spread over eight turns (69669a1e) | 4,420 | 2.76 |
| Those, with the slices, as in all rows below | 4,234, 4,269 | 2.93, 2.91 |
| Without the spreading; without either | 4,288; 4,225 | 2.91; 2.93 |
| Yielding | 4,380, 4,267 | 2.80, 2.88 |
| Reads confirmed by a follower that is being sent an append | 4,254, 4,256 | 2.97, 2.92 |
| No deferred copies | 4,072 | 2.84 |
| Gaps of 300 µs | 4,184 | 2.62 |

None was kept. What lowers the p99 beyond the noise pays for it in CPU, at about 1.3% for 0.1 ms. **A p99 of 2.2 ms at 4,500 IOPS for each core is missed.**
It needs over a tenth of the work removed. The largest parts left, in µs of a request's 230: agents 87, io_uring's workers 21, AES 12, and allocating the cold log's new space 6.

### After 0.3.0

The same stamps, without gaps, in runs of 10 s. Most had 0.1 to 2% of steal, and the starred ones a spell of it.

| | Write p50, ms | Write p99, ms | IOPS for each busy core |
| --- | --- | --- | --- |
| `peak.toml`: 0.3.0, with gaps of 400 µs | 1.6, 2.0* | 2.9, 9.4* | 4,424, 3,798* |
| No gaps | 0.99, 1.15* | 3.0, 9.2* | 3,584, 3,427* |
| And exact timeouts | 0.90 | 2.6 | 3,618 |
| Or 128 KiB of large messages a turn | 0.99 | 5.3 | 3,588 |
| Or workers on any CPU | 0.98 | 3.2 | 3,579 |
| Or no deferred copies | 1.09 | 4.5* | 3,474 |
| `peak-bursts.toml`: 0.3.0 | 1.8 | 779 | 4,206 |
| No gaps | 1.0 | 196 | 3,648 |

Without gaps the shards are busy for 66 to 91% of the time, in turns of about 95 µs. A write spends 870 µs between its agent's turns, of which only 80 are wake-ups, and 230 are waits for other turns.
The four busiest shards of twelve have over half of the tail. So no gaps at all nearly halve the p50, hardly move the p99, and cost a sixth more CPU.
They matter to a disk that bursts at QEMU's depth of 16, which needs a mean under 1 ms. It is then still about a fifth short.

Then the rule below, in one binary with switches, on a machine with 0.3 to 1% of steal. Each run is in order, and the starred ones were in its first, disturbed minutes.

| | Write p50, ms | Write p99, ms | IOPS for each busy core |
| --- | --- | --- | --- |
| `peak.toml`: 400 µs, as in 0.3.0 | 2.03*, 1.81 | 8.8*, 3.56 | 3,676*, 3,874 |
| 400 µs, and none for deep queues | 1.57 | 3.33 | 3,778 |
| **200 µs, and none for deep queues** | 2.12*, 1.28, 1.28 | 12.7*, 3.08, 3.02 | 3,351*, 3,662, 3,626 |
| No gaps | 1.05*, 1.02 | 7.4*, 3.39 | 3,487*, 3,551 |
| `peak-bursts.toml`: 400 µs | 1.82 | 788 | 3,984 |
| **200 µs, and none for deep queues** | 1.39, 1.34 | 329, 315 | 3,664, 3,776 |

## Decision

The gap grows to 200 µs while a thread works for over 0.45 of its time. It ends early for no message, but a drive is heard at once, and work that is due is never put off.

There is none for 10 ms after a shard has seen six requests of one disk in a turn, or six entries that are not committed. Nor is there while it [spins](spinning.md).

This is a trade. Against 0.3.0's gaps it takes 30% off the peak's p50, about 14% off its p99, and 60% off that of the bursts, for 6% more CPU.
Against no gaps it is close: 3% less CPU and perhaps a lower p99, but a quarter more in the p50, and longer queues in bursts. Lighter loads have no gaps.
**Half of the peak's p50 and p99 for no more CPU is missed,** and so is a tenth of the bursts' p99.

## What went wrong

- We blamed the p99 on workers that wait for a busy shard's CPU. Yielding to them changed nothing, and reads have the same p99 as writes.
- Timing the parts of each long turn found write-back instead. It scanned a hot extent's 256 deltas three times, and paid the budget as for an empty one: up to 2 ms in a build without LTO.
  It now compares addresses only, and pays by their number. We did not time that by itself.
- We suspected the scheduler's timer in each switch. Slices from 0.1 to 100 ms changed a round trip by under 2 µs.
- Eight cores of a busy machine could not rank any of these.
