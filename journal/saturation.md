# Saturation: who waits, and where

**Status:** replaced by [one scheduler](scheduler.md).

**The problem.** A link that was 3% too small kept requests for up to 38 s ([scaling](scaling.md)). A
disk that fell to three quarters of the drain's needs took the whole fleet's p99 to seconds. And a
neighbour's flood made everyone's p99 ten times worse, for no known reason.

Figures are single runs. Those on real processes were taken with data in memory, on cores that other
work kept busy. They show large effects, and no more.

## Hosts sent everything again

We gave the simulator links and disks of limited bandwidth, and the benchmark `slow_link`. With a link
of 10 MB/s offered twice that for 12 s, **each write was sent 14.7 times, and the backlog took 164 s to
clear.** A host resent all that it had in flight after 1 to 4 s, and the target logged each copy.

- A longer timeout only moves the cliff.
- Dropping copies at the target spares the disk, but not the link. We do that too, for copies that a
  real doubt brings. The first copy keeps its own caller, which is what
  [an earlier attempt](bugs-the-simulator-found.md) got wrong.
- **Chosen: no resend on a timer.** After a second the host sends `Inquire`, which has no payload. A
  target that holds the request says nothing. Otherwise it says `Route`, and the host resends. It
  asks about the oldest write and each read ahead of it, since a read may be held for long.

## Every limit was in bytes

32 MiB is a moment on a good link, and 3 s on that one. Now a window
follows the time that answers take. A host has one for each disk, and takes at most two windows' worth
from the VM. A shard has one for each peer and one for its own disk, in a
lane, where volumes take turns by bytes. The Raft library gets no
payload to send by itself, so resent appends count too. Snapshots carry no data. Patches don't go through
a lane; they keep their own pace.

A majority goes ahead of a third replica for half a second, and then its volumes slow to that replica's
pace ([no longer always](narrow-links.md)). A disk eight times slower than the rest is still left behind.

| Simulated, 10 MB/s | Before, at 2 × | 2 × | 5 × |
| --- | --- | --- | --- |
| A needed link: goodput; longest wait; backlog gone in | 68%; 8.7 s; 164 s | 98%; 1.2 s; 0.5 s | 98%; 2.3 s; 0.6 s |
| A third replica's link | 30 snapshots; 9.1 s; 1.1 s | 101%; 1.1 s; 0.6 s | 101%; 3.3 s; 0.6 s |
| All disks | 95%; 6.3 s; 11 s | 97%; 1.3 s; 0.7 s | 97%; 2.2 s; 0.7 s |

Waits count from when the agent took the request; "before" they are those seen while the load lasted.
After, no write is sent twice and there is no snapshot. The first column is from the scenario's first
draft, which had the tiny store and a link that favoured some senders.

| Real processes | Before | After |
| --- | --- | --- |
| `faults/link-full.toml`: writes a second in the last 6 s, of 610 | 196 | 603 |
| The 320 Mbit/s case in [scaling](scaling.md): volumes that broke P4 | 245 | **1** |
| The same: the slowest request, from when it was due | 26.8 s | 11.3 s |
| The same: write p99 before the node is paused | 0.1 s | **up to 3.9 s** |
| `flapping.toml` on three busy cores: p50; slowest | 528 ms; 3.6 s | 119 ms; 2.9 s |

**What went wrong on the way.**

- Hosts took the shard for lost, since their pings were behind their own writes, and sent everything
  again through a relay: goodput 32%. A strained shard now sends `Pong` to each host that it hears from.
- Making a volume wait until its third replica had caught up stalled it for 7 s. Now the lag shrinks by
  half of what is sent.
- A window that narrows only on answers learns too late, when those take seconds. A host's closes as
  soon as one is overdue.
- An append that a follower dropped kept its room in the lane for 400 ms. A scenario caught it.

**Fair by bytes starved large writes.** On 102 nodes offered a million IOPS, 7 volumes still broke P4 (587
before), all with writes of 64 or 256 KiB. A VM's queue holds 32 requests of any size, so it needs over
three a second. By reading we found two causes: the line, and a late host sending one large write per round
trip. Now a write counts for at most 16 KiB in a line, and a disk may always have three in flight. In a new
scenario the large writers went from 2 writes a second to 6. The waits in the first table grew by up to
0.3 s, and its goodput fell by up to 3 points. The large run was not repeated.

## A disk that is only just too slow

Lanes bound the queue, but at 150 ms, and everyone is in it. In the drain, writes of 64 KiB or more are
4% of requests and 42% of bytes. A window can't hold those back: their volumes seldom have more than one
in flight. So while flushes are long, a volume whose writes are large on average
pauses between them, for as long as it takes.

| Simulated: about 53 MB/s is offered to a disk of | 54 | 50 | 46 | 43 | 40 |
| --- | --- | --- | --- | --- | --- |
| Small writes' p50 / p99 in ms, with lanes alone | 22 / 88 | 116 / 209 | 160 / 383 | 155 / 538 | 202 / 599 |
| With pauses | 15 / 69 | 18 / 68 | 20 / 65 | 24 / 69 | 90 / 289 |

We wanted a p99 of 20 ms at three quarters of the load, and **missed it**. One large write takes this
disk 5 ms, which is some of that. And the longest pause, 250 ms, cuts only half of the logs' bytes. A
longer one would break P4 for a VM with 32 writes queued.

- A write that the agent took 4 s ago is urged on, and stops pausing. At first that was all, and a queue
  of more than about 36, still in the VM, could pass 10 s unseen: the independent check saw 9.7. Such a
  request is no older than the spell in which its disk has been full, so that spell's start now counts.
  A longest pause of 32 ms would have been simpler, but the small writes' story failed with it.
- Each piece pauses by itself, so writes of 1 MiB at first got 12 answers in 10 s, and none waited the
  4 s. One of several pieces is now urged after a second. That gave 37, and half a second 38, of the 40
  promised. An urged writer may now also have two writes uncommitted, and gets 45. What that costs its
  neighbours was not measured.
- If 2 s of the longest pauses shorten no flush, and nothing backs up, the disks are just slow, and the
  pauses end.
- At first any flush over 6 ms led to long pauses. On a disk that is merely noisy that could have held
  the logs for seconds, and they are over 1% of writes. We saw this by reasoning, not in a run. Now 4 ms
  brings short pauses, and only 13 ms long ones.

## The flood was mostly our benchmark

We suspected the shared connection, the shard's commits, a throttled device and TCP. The clue was that
reads suffered exactly as writes did, with no disk at all, and that the driver's own lateness was nearly
as long. It kept a disk's unsent requests in one buffer, and copied 16 MiB of it at a time on the thread
that drives the other VMs.

| Three nodes, all four runs side by side | Neighbours' write p50 / p99 | The driver's lateness, p99 | The flood's writes a second |
| --- | --- | --- | --- |
| No flood | 2.5 / 7.0 ms | 2 ms | |
| Before | 13.4 / 69 ms | 51 ms | about 690 |
| Baton changed | 5.4 / 69 ms | 54 ms | about 440 |
| The driver too | 3.9 / 13.4 ms | 4 ms | about 460 |

Baton's part: among small requests, a bulk writer now has 256 KiB uncommitted, and not 512. In the
simulator that took the neighbours' p99 from 2.3 to 1.6 times the calm one, and cost the flood a quarter.
With no small requests about, nothing changes: side by side with the old code, 8 × 32 writes of 4 KiB
ran at 30,755 a second against 30,665. Writes of 1 MiB were too noisy to call: 75 against 67, and 93
against 143, though each pair finished its backlog in the same time.

## Left

- **A full link** was shared by connection, and a third replica's slowed its volumes. Both are taken up in
  [narrow-links.md](narrow-links.md).
- **Deep queues of large writes** wait 4 s before they are urged on, and up to 6.8 s in all. We tried 2 s
  for every write. The small writes' median on disks that are just too slow went from 27 to 37 ms, and
  their p99 from 78 to 104, so it stays.
- **Rebuilds.** Patches are now spread out, at most one in 8 ms, but each is still a whole extent. Our one
  pair of runs was too noisy to show a gain (38 ms after, 26 before, 18 calm).
- **CPU.** The simulator has no scenario of twice the load that a core can carry. With the whole of
  `flapping.toml` on one shared core, the driver itself fell 50 s behind, before and after.
