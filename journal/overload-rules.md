# A rule for each symptom of overload

**Status:** replaced by [one scheduler](scheduler.md) and [one judgement of health](health.md). 571e0bb has all of these rules. The first paragraph of the decision still holds.

## Problem

A link that was 3% too small kept requests for up to 38 s. With a link offered twice its 10 MB/s for 12 s, each write was sent 14.7 times, and the backlog took 164 s to clear. A disk
capped at 25 MiB/s kept its targets for 13 s. And overload alone changed targets: heartbeats queued behind 15 MiB, for round trips of 716 ms against a limit of 400.

## Options

Each was built when its symptom appeared. The figures are single runs, mostly on busy machines.

### Windows that follow the answers' times, and no resend on a timer

| Simulated, 10 MB/s | Before, at 2 × | 2 × | 5 × |
| --- | --- | --- | --- |
| A needed link: goodput; longest wait; backlog gone in | 68%; 8.7 s; 164 s | 98%; 1.2 s; 0.5 s | 98%; 2.3 s; 0.6 s |
| A third replica's link | 30 snapshots; 9.1 s; 1.1 s | 101%; 1.1 s; 0.6 s | 101%; 3.3 s; 0.6 s |
| All disks | 95%; 6.3 s; 11 s | 97%; 1.3 s; 0.7 s | 97%; 2.2 s; 0.7 s |

| Real processes | Before | After |
| --- | --- | --- |
| `faults/link-full.toml`: writes a second in the last 6 s, of 610 | 196 | 603 |
| The 320 Mbit/s case in [scaling](scaling.md): volumes that broke P4 | 245 | **1** |
| The same: the slowest request, from when it was due | 26.8 s | 11.3 s |
| The same: write p99 before the node is paused | 0.1 s | **up to 3.9 s** |
| `flapping.toml` on three busy cores: p50; slowest | 528 ms; 3.6 s | 119 ms; 2.9 s |

### Pauses for volumes with large writes

In the drain, writes of 64 KiB or more are 4% of requests and 42% of bytes, and their volumes seldom have more than one in flight.

| Simulated: about 53 MB/s is offered to a disk of | 54 | 50 | 46 | 43 | 40 |
| --- | --- | --- | --- | --- | --- |
| Small writes' p50 / p99 in ms, with lanes alone | 22 / 88 | 116 / 209 | 160 / 383 | 155 / 538 | 202 / 599 |
| With pauses | 15 / 69 | 18 / 68 | 20 / 65 | 24 / 69 | 90 / 289 |

On real processes no run could tell the pause from its absence:

| The fleet's write p99, from when each was due | With the pause | Without |
| --- | --- | --- |
| A disk of 340 MiB/s, in two pairs of runs | 0.4; 2.0 s | 1.3; 2.3 s |
| Of 300 | 5.6; 1.8 s | 1.8; 1.8 s |
| Of 170 | 22.9 s | 23.1 s |
| `neighbours/flood.toml` on one of 1,000: the neighbours' | 22 ms | 16 ms |

### Third copies get what is left

Six nodes took 5,000 writes of 16 KiB a second. One was capped below the 330 Mbit/s that it was offered, and another was lost. Half of what the link carried was third copies.

| Real processes, one run each | Before | After |
| --- | --- | --- |
| 320 Mbit/s: requests that broke P4; the slowest, from when it was due | 99; 13.3 s | **0**; 2.3 s |
| 240 Mbit/s | 3,285; 30.2 s | **0**; 9.2 s |
| Targets changed, of which about 200 were the paused node's | 228 and 200 | 198 and 197 |

### Fair turns for a VM's queue

P4 counts from when a VM sends a request, and it may have 32 waiting, of any size. Sharing by bytes starved the large ones.

| The longest wait, from when it was sent | Before | After |
| --- | --- | --- |
| Simulated: disks of 20 MB/s, where the average one is offered about 25 | 9.1 s | 4.9 s |
| The same, of 16 MB/s | **13.7 s** | 5.4 s |
| Simulated: a link of 9 MB/s that majorities need | 8.2 s | 6.3 s |
| Real: about 330 MiB/s is offered to a disk of 300 | 5.5, 5.1 s | 3.7 s |
| The same, of 170 | **12.2 s** | 5.7, 5.1 s |
| Of 120 | 8.5 s | 7.5 s |
| Of 85 | **13.2 s** | **11.1 s** |
| Real: the narrow link at 180 Mbit/s | **13.9**, 8.4 s | 5.2, 3.1, 1.6, 5.8 s |
| At 150 | **13.0 s** | 9.7, 6.0 s |

### A target leaves a narrow link, if some node is lost

| The longest wait, simulated | Placements 1 to 16 | 17 to 32, tried only afterwards |
| --- | --- | --- |
| Before | 5.3 to 12.1 s; over 10 in six | |
| **The rule above** | **4.0 to 6.9 s** | 4.1 to 7.0 s in fourteen; **9.4 and 9.7 s** |
| A looser test: any two peers' ways in are crowded | 4.0 to 6.9 s | |
| That, and volumes that need the link move too | 3.8 to 6.4 s | |

### A target leaves a capped disk

| Real machines, one run each | The targets left after | The longest wait |
| --- | --- | --- |
| 25 MiB/s, before | Not in 22 s | 9.9 s |
| With the second and third mended | 12 s | 5.1 s |
| With all three | **About 2 s** | **1.9 s** |
| 200 operations a second, before | Not in 20 s | 8.8 s |
| With all three | **About 3 s** | **1.7 s** |

### A target behind a link that drops packets

Writes waited 13.6, 9.8 and 11.7 s. None of these was kept:

| Tried | Longest wait |
| --- | --- |
| A transfer from a congested link once writes have waited 4 s | 10.7 s |
| The same, at once | 13.0 s |
| Young connections get 1.5 s longer before they are redialled | 8.7 s, but shards are then slow to meet after a glitch |
| Only hosts' connections | 10.2, 10.3 and 10.5 s |

## Decision

Three things remain. **A host never resends on a timer:** it sends `Inquire`, which has no payload, and a target that holds the request says nothing. **A heartbeat's echo** dates from its sending, but counts
as at most 100 ms old; dating it from its arrival would add 50 ms to every failover, and a second connection would call a peer alive whose data can't get through. And **arithmetic sets a limit:** with perfect
fairness, the wait is all that the VMs have queued, times its copies, over the bandwidth. That was 8 s for 240 MB at 85 MiB/s.

The rest came to about 17 rules, 2,900 lines and 130 constants. Loss, distance, slow reads and a starved CPU still fell between them.

## What went wrong

- We aimed for 5 s at up to four times the load, which no scheduler can give.
- **Scenarios passed that could not fail.** They timed from when the agent took a request, and dropped what it would not take. They slowed a disk by a delay, while a capped one is quick until its ration
  is spent. And their seed was a kind one: over eight placements, a lost node beside a narrow link waited 5.6 to 12.1 s.
- The simulator passed after the first of five steps that real TCP needed. TCP shares a link by connection, so most senders saw only 50 ms more on each trip, and never a backlog.
- Hosts took a busy shard for lost, since their pings were behind their own writes, and sent everything again through a relay: goodput 32%.
- Distance passed for a queue. A follower 20 ms away counted as congested for ever, and was sent no writes.
- Making a volume wait for its third replica stalled it for 7 s.
- **A flood's harm to its neighbours was mostly our benchmark's.** The driver copied 16 MiB at a time on the thread that drives the other VMs. Their p99 was 69 ms before and after Baton's fix, and 13 after the driver's.
- **A shard slept in `io_uring_enter`** for 90 ms at a time, once a capped device's 128 places were taken. Handing operations to the kernel's threads cured that, and then made 2,473 threads in the storm,
  which lost 1,132 targets. Their number is now limited.
- Only a new request made a target look for a better disk. When a disk hangs, its VMs soon send none.
- A target counted a peer that was out of touch as one without room: 69 to 4,505 false ENOSPC in seven runs of eight of `flapping.toml`, and none in five after the fix. That workload is too sensitive to CPU for `make test`.
