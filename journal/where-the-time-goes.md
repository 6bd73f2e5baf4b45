# Where the time goes at a million IOPS

## Status

Current.

## Problem

[The last run at full size](a-million.md) served 97% of a million, with a write p99 of 28 s. It did not say what the machines could have done, or what they were doing meanwhile.
One machine can't answer this, since its nodes share a kernel and have no links: **with a hundred nodes on machines of their own, what limits the load, how near to that limit is Baton, and who makes the tail?**

## Method

[`million-qemu.toml`](../workloads/million-qemu.toml) ran on 98 nodes of two shards and 100 hypervisors of six agents, with one controller. That is the full size: 600 hosts, 15,100 VMs and 40,200 volumes.
A third of the hosts were drained, and a rack of ten nodes was cut off for good after 31 s. A node is a virtual machine with 6 cores and one virtual disk, and a hypervisor has 4 cores.
All of a machine's traffic passes through a tunnel, which is one thread on its own cores. Neighbours take CPU from each machine, by amounts that shift within a minute. **Each set of machines differs, so only runs on one set compare.**

- [`bare`](../crates/bench/examples/bare.rs) sends the same messages, evenly spread, and stores, sums and encrypts nothing. It ran for 12 s at each load, on the same machines.
- [`machines.py`](../compare/machines.py) read each machine's kernel and Baton's metrics every second. [`echo.py`](../compare/echo.py) timed 4 KiB between hypervisors and nodes, and among the nodes.
- The report gives each phase's finishing times. A request's stages come from counters in a throwaway build of 2d836a9a, which changed nothing else.

## The table, at 2d836a9a

One run. No promise was broken, and no target moved twice.

### How long it took, and the limit

| | Baton | The limit | How the limit is counted |
| --- | --- | --- | --- |
| Served of 1,000,000 IOPS | 871,871; 885,875 before the cut | 879,700 | `bare`, with no fault. It can't avoid a slow machine, so Baton can pass it |
| 75 s of load, to its last answer | 127 s | 85 s | 75 s, divided by the share that `bare` served |
| A write's p50; p99 | 102 ms; 54 s | 48 ms; 9.4 s | `bare`, whose queues had only 12 s in which to grow |
| The same, once its VM has sent it | 44 ms; 1.0 s | | |
| A request's mean, once its agent has sent it | 88 ms | 38 ms | The mean echo from a hypervisor, 14.6, and that between nodes, 23.1 |

**These links can't carry a million.** Even at 700,000 `bare` served 96.8%, with a p99 of 4.1 s. At 500,000 it served 99.2%, with 0.84 s. The echo's p99 beside Baton's load was 60 ms.

### When the hypervisors finished, in seconds

| Phase | Least | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- | --- |
| Creating and attaching, by the one controller | | | | 45.3 | |
| Filling 61 GiB | 9.9, at the best node's 203 MB/s | 10.8 | 11.8 | 11.9 | 0.1 |
| The load | 75 | 105.1 | 109.5 | 127.0 | 17.5 |
| The drain's 5,031 moves | 62, by their schedule | 61.9 | 65.7 | 81.3 | 15.6 |
| Reading 74 GiB back | Not counted | 3.5 | 4.1 | 11.2 | 7.1 |

### What the machines did, in the 30 s before the cut

No hypervisor had finished by then.

| Cores, of 6 or 4 | Node: median; 90%; most | Hypervisor: median; 90%; most |
| --- | --- | --- |
| Computing in Baton, its system calls included | 1.13; 1.26; 1.42 | 0.64; 0.71; 0.76 |
| Computing in the scripted VMs | | 0.27; 0.29; 0.32 |
| Sending: the tunnel's one thread | 0.69; 0.73; 0.80 | 0.53; 0.57; 0.60 |
| The kernel's own threads, for packets and the disk | 0.55; 0.60; 0.63 | 0.31; 0.33; 0.36 |
| Taken by neighbours | 0.41; 1.43; 2.89 | 0.24; 0.82; 2.08 |
| Baton's threads waiting for a CPU | 0.25; 0.38; 0.58 | 1.05; 1.59; 2.99 |
| Idle | 2.36; 2.61; 2.83 | 1.50; 1.83; 2.19 |
| The share of time in which the disk had work | 0.59; 0.66; 0.70 | |
| MB/s received | 177; 194; 203 | 20; 24; 30 |

A request cost nodes and agents about 200 µs. The controller used 0.55 cores. **So the machines mostly waited, and for each other:**

| A write's mean wait, ms | All nodes | The worst node | The best |
| --- | --- | --- | --- |
| At its target, from arrival to answer | 92 | 387 | 14 |
| Of that, held before it entered the log | **60** | 298 | 2 |
| The target's own drive, in parallel | 1.1 | 2.5 | 0.6 |
| A follower's acknowledgement, quick or slow | 43 | 102 | 19 |
| For comparison, a read at its target | 26 | 54 | 12 |

The last two columns are over the whole timed part.

### Why the last were last

- **Slower machines.** Fifteen nodes lost 1.3 cores or more to neighbours. Of the slowest 1% of disks, 140 of 153 had a replica on one of them. Only five were judged sick under the load, since the others stayed within four times their peers.
- **Waiting for others.** Two thirds of a write's time was a target holding it back, since a follower lacked credit. That was often one follower, where the other would have done ([T215](bugs/T215-a-lossy-follower-holds-writes.md)).
- **More work.** A disk gets 16 requests divided by their latency. The slowest 1% wanted a median of 136 a second, and their requests took 90 ms. What they could not send waited in their VMs, which is all of the p99.
- **Not the fault.** The rack's loss cost about 8% of two seconds' requests, and 3% of the rate from then on.

## What follows from it

1. A follower's hiccup must not hold writes back: [running ahead](running-ahead.md).
2. Busy volumes' targets must leave slow machines that are not sick: [headroom](headroom.md).
3. CPU and the disk are not the limit here. With the nodes' data in memory, twelve nodes had no better a tail.

Tried on twelve nodes, in turns of 6 s within one run, four times each:

| Trial | A request's mean, ms | A follower's acknowledgement |
| --- | --- | --- |
| None; the two echoes add up to 19.1 | 21.7 | 18.2 |
| No credit on nodes' paths | 20.8 | 29.8 |
| No credit, share or pace in agents | 19.0 | 16.4 |
| CUBIC in place of BBR | 19.5 | 15.5 |
| All three | 18.1 | 19.8 |
| Those, and every read confirmed by both followers | 20.8 | 28.3 |

None is beyond the noise. On such calm machines a request already takes little more than its two round trips.

## What stands in the way

On a second set of machines, `bare` served 88.2% of a million again. At 600,000 it served 97.3% with a p99 of 7.6 s, and even at 300,000 its p99 was 287 ms.
There 2d836a9a served 99.7% of 600,000, with a p99 of 11.9 s against an echo's 45 ms. So on such machines the tail can be held only by keeping load off the slowest, and each of those must still log a copy of every write that it follows.

## After running ahead and headroom

bbf5c37f ran on the second set of machines, once at each load. At 600,000 it served 99.95%, with a write p50 of 18.6 ms and a p99 of 0.65 s, against an echo's 7.7 and 52 ms. The longest wait was 10.3 s, and no promise was broken.
Its rack was cut at 53 s, and not 31. Of 7,168 changes of target, one volume had three. At a million the agents' counters show about 90.7% served, but the report was not fetched in time, so the checker's verdict is lost.

Three questions are left, which only separate machines can answer. **Does the release keep every promise at a million? Do its targets go back to nodes that they left? And what is the highest load at which its p99 is within five times the echo's?**
Twelve and forty nodes don't show the tail, which comes from the slowest few machines of a hundred.

## The release

accb0e27 ran on a third set of machines, once at each load. Its write p99 was 56 s at a million, 1.1 s at 600,000 and 0.33 s at 350,000. The rack was cut after 26, 31 and 28 s.

- **It keeps every promise at a million,** over 75 million requests. It served 82.1% with a rack lost, where `bare` served 86.1% with none. At 600,000 `bare` had a p99 of 346 ms. We stopped it before its run at 300,000 had ended.
- **Targets do go back:** 155, 45 and 16 of 40,200. The report does not say which were failovers, and which came from sick nodes. Either may pick a former target.
- **No load that we tried has a p99 within five times the echo's.** It was 21 times at 600,000, and 10 times at 350,000. There the longest wait, 26 s, misses the goal too.

| Phase, s: half; 90%; the last hypervisor | 1,000,000 | 600,000 | 350,000 | The limit |
| --- | --- | --- | --- | --- |
| The fill | 12.3; 15.1; 15.8 | 9.9; 11.1; 11.4 | 9.4; 10.4; 10.6 | 9.9, as above |
| The load | 100; 103; 108 | 75.6; 76.3; 77.0 | 75.1; 76.0; 77.3 | 75, or 87 at a million |
| The moves | 62; 72; 86 | 61.5; 62.3; 63.7 | 61.2; 62.2; 63.5 | 62 |
| Reading back | 2.8; 3.5; 15.2 | 2.5; 3.0; 5.9 | 3.0; 3.5; 6.0 | Not counted |

At a million, before the cut, the median node ran Baton on 1.26 cores, its tunnel on 0.79 and the kernel's threads on 0.48, and had 2.2 idle. The tunnel is one thread, so it is near its limit.

### The tail is the lost rack, beside a slow machine

| The median second's write p99, ms | Before the cut | After it |
| --- | --- | --- |
| 600,000 | 211 | 1,345 |
| 350,000 | 58 | 978 |

So with all racks, 350,000 was within twice the echo's 34 ms, and 600,000 about four times its 50. The echo did not change at the cut.

At 350,000, **all 153 of the slowest 1% of disks had one replica in the lost rack, and another on n11,** from which neighbours took three of six cores throughout. Before the cut n11 had no targets, and its volumes could commit without it.
After it, those disks' requests took a median of 231 ms, though n11's echo took 29. At 600,000, 143 of 153 had a replica in the lost rack, and 104 one on a node that had just lost a core.

Running ahead and balancing both need a third replica to turn to. Two things might help, and neither has been tried:

- **Find where 29 ms become 231.** We suspect that a path's credit is too small when its round trips vary so much.
- **Rebuild at once beside a sick node.** Such volumes now wait out the same grace as any other.

## Was credit the cause?

One machine shows that credit takes an unsteady follower's pauses for a queue, and [that is cured there](pauses.md). But its follower is stopped by a signal, and has an assumed flush time.
Only separate machines can answer this: **is that also why a lost rack multiplies the tail at full size, and does the cure remove it?** The tail comes from the slowest few machines of a hundred, so a smaller cluster can't show it.

2835598b ("old") and 29c78afe ("new") ran in the order of the columns, on a fourth set of machines, each time on empty nodes. A rack of nine nodes was cut off 28 s into the timed part.
The new build has the pauses and [the urgent messages](urgent-messages.md). It lacks the later changes, and its release profile was stale. No run broke a promise or failed a move.

| | Old, 350,000 | New | Old, 600,000 | New | New, 350,000 | Old |
| --- | --- | --- | --- | --- | --- | --- |
| Served | 100% | 100% | 99.6% | 99.4% | 100% | 100% |
| A write's p50; p99, ms | 9; 86 | 11; 179 | 27; 9,003 | 30; 8,176 | 11; 126 | 10; 91 |
| Its p99 once sent | 80 | 154 | 549 | 641 | 116 | 87 |
| The longest, s: once sent; in all | 1.7; 6.0 | 3.9; 7.9 | 3.6; 58 | 5.5; 43 | 1.8; 2.8 | 2.1; 2.1 |
| The median second's p99, ms: before the cut; after | 50; 102 | 198; 130 | 6,963; 14,148 | 6,078; 9,703 | 117; 107 | 54; 112 |
| **After, over before** | 2.0 | 0.7 | 2.0 | 1.6 | 0.9 | 2.1 |
| The echo's p99, ms: before; after | 28; 35 | 82; 61 | 88; 72 | 73; 80 | 56; 40 | 34; 38 |
| A write's p99 over the echo's: before; after | 1.8; 2.9 | 2.4; 2.1 | 79; 196 | 83; 122 | 2.1; 2.7 | 1.6; 2.9 |
| Cores that neighbours took before the cut, of 988 | 97 | 118 | 136 | 135 | 120 | 112 |

**The limit.** At 600,000 `bare` served 95.2% over 30 s with no fault, with a p50 of 15 ms and a p99 of 13 s. So these links can't carry that load. Both builds beat its p99, since they avoid slow machines.
At 350,000 the limit is two round trips, so about twice the echo's p99.

**The question is not answered.** The old build's tail doubled at the cut, where on the third set it rose 17 times. No machine here was as unsteady as n11 had been, so there was little to cure.
The new build's ratios meet the goal, but mostly because **it was worse before the cut,** in both runs at 350,000. After the cut the two builds are about level.

Neighbours explain at least part of that. The echo was twice as slow in those runs. Of its samples, 3,928 and 2,281 fell in seconds when one end lost 60% of its CPU, against 1,045 and 1,490.
Below 45%, its p99 was alike for both builds. But in those worst seconds it was 300 ms against 108 and 131, so the new build may also load a starved machine more. Two runs can't tell.

| Phase, s: half; 90%; the last hypervisor | Old, 350,000 | New | Old, 600,000 | New | New, 350,000 | Old | The limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The fill | 9.5; 10.2; 11.0 | 11.1; **15.8**; 16.1 | 11.0; 12.0; 13.1 | 11.5; **17.7**; 17.9 | 10.3; **13.1**; 13.4 | 10.5; 11.6; 11.9 | 9.9, as above |
| The load | 75; 75; 77 | 75; 75; 75 | 83; 92; 112 | 78; 82; 90 | 75; 75; 75 | 75; 75; 75 | 75, or 79 at 600,000 |
| The moves | 61; 62; 63 | 61; 62; 63 | 61; 63; 64 | 62; 63; 64 | 61; 62; 63 | 61; 62; 64 | 62 |
| Reading back | 3.3; 3.9; 10.2 | 2.9; 3.8; 9.1 | 3.3; 4.0; 10.4 | 3.6; 5.6; 10.3 | 2.9; 3.6; 7.3 | 3.2; 3.7; 6.7 | Not counted |

**The new build's fill had a longer tail in all three runs. That is untraced.** Nodes are overloaded in a fill, and the later rule that [a busy shard has no pauses](pauses.md#decision) may or may not mend it.

| After the cut, cores: median; 90%; most | A node, of 6: old, 600,000 | New | A hypervisor, of 4: old | New |
| --- | --- | --- | --- | --- |
| Computing in Baton | 0.97; 1.10; 1.23 | 1.03; 1.17; 1.37 | 0.54; 0.63; 0.72 | 0.58; 0.68; 0.77 |
| Sending: the tunnel's one thread | 0.72; 0.78; 0.86 | 0.71; 0.78; 0.81 | 0.50; 0.55; 0.63 | 0.49; 0.55; 0.61 |
| Taken by neighbours | 0.42; 1.97; 3.72 | 0.53; 2.19; 3.38 | 0.35; 1.48; 2.64 | 0.36; 1.40; 2.06 |
| Baton's threads waiting for a CPU | 0.31; 0.44; 0.86 | 0.32; 0.55; 0.84 | 0.62; 1.31; 2.01 | 0.65; 1.25; 2.12 |
| Idle | 2.10; 2.51; 2.64 | 2.01; 2.42; 2.61 | 1.70; 2.10; 2.29 | 1.70; 2.00; 2.29 |
| The share of time in which the disk had work | 0.49; 0.54; 0.65 | 0.48; 0.55; 0.60 | | |

**Why the last were last.** Of the slowest 153 disks, 148, 107 and 151 had a replica in the lost rack under the old build, and 60, 91 and 131 under the new. In five runs of the six, one machine had a replica of 73 to 132 of them.
It had lost 2 to 3.7 cores to neighbours. At 600,000 nearly all of the p99 is a wait in the VM, since a disk gets only 16 requests divided by their latency.

| Targets that went back, by the change that took them there | Old, 350,000 | New | Old, 600,000 | New | New, 350,000 | Old |
| --- | --- | --- | --- | --- | --- | --- |
| The node that they had gone to fell sick | 138 | 10 | 61 | 132 | 11 | 14 |
| It was lost | 6 | 25 | 74 | 62 | 34 | 17 |
| Their histories show no return | 0 | 16 | 0 | 0 | 0 | 0 |

None went back by a handover for balance. A target that leaves a sick or lost node has two followers to choose from, and the choice forgets where it has been ([T983](bugs/T983-failovers-return-targets-to-nodes-that-they-left.md)).

### What stands in the way

- **The tunnel.** Its one thread takes 0.7 of a core at the median node at 600,000, so a machine that loses half of its CPU can't carry its share. `bare` shows that with no storage at all.
- **The neighbours.** They move the p99 by more than any change of ours does, from one run to the next. To compare two builds here would take many runs, or one build that changes its rules every few seconds.
- **A slow machine beside a lost replica** is in each of its volumes' writes until they are rebuilt. No flow control can hide it.
