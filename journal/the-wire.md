# A request's way through the host and the wire

**Status:** current. An agent takes 13% less CPU for a request at light load. That is far from the floor.

## Problem

Hosts had a third of the drain's CPU, about 140 µs a request. The kernel took 55% of that, half of it to sleep and to wake others.
The rest was flat: no function of ours had 2%. Under a deep queue the same code costs 10 µs, so the time goes in cold caches.

**The roofline** for an agent is two wake-ups and six system calls: a wait, a read and a write each way. It already made no more.
With no code of our own it would thus be 1.8 times cheaper.

## Options

All builds were without LTO, and ran in memory on eight cores of a busy virtual machine.

- *Agent:* one cluster with two agents of each build, each with nine disks and 320 requests a second. The figure is CPU for each wake-up.
- *Fleet:* a quarter of the drain on both builds at once, twice. Pairs mostly agreed to 1%, but once two like nodes differed by 6%.
- *Streaming:* 1 MiB requests on one volume, for 2.5 s. Runs of one build differed by up to two times, so trust only the direction.

| By itself | Agent | Fleet | Else | Kept |
| --- | --- | --- | --- | --- |
| Records are sealed and opened in place; the endpoint's upkeep runs only when due; small lists of checksums are inline (8c4e0464) | −8.5% | −3.3% | Write p50 −9% | Yes |
| A request touches only its own disk and client; a long read is not joined, and has a wider socket buffer (431b5644) | −5.5% | Lost in the noise | A host's CPU for a 1 MiB read: 701 µs, then 517 and 579 | Yes |
| Slices of 300 µs for the agent's thread | | +0.4% | With no CPU idle, it waits 0.65 ms for one in place of 1.3. With 100 µs, no less | Yes |
| A stack of freed blocks for each thread, before mimalloc: one pool for every allocation (2192a281) | −2% | −1% | | Not then: unsafe code, for a gain within the noise. [It came back](one-huge-page.md) |
| AWS-LC's AES-GCM, which also seals from one place into another (d882b67b) | +4% | 0 | 20 GB/s against 9.7. Nodes' CPU for streaming: −4% for writes, −7% for reads | No: a second library, and 85 core-seconds a build |
| The 1,700 hottest functions linked side by side | −8.5% | −2.8% | Write p50 −5.5% | No: the list would go stale. It is a job for a profile-guided build |
| The program's code in each process's own huge pages | | +5.6% | | No |
| CUBIC in place of that machine's BBR | | +1% (one pair) | Streaming writes: 613 and 690 MiB/s, against 494 to 545. BBR sets a timer for its packets | No: it stays the operator's choice |

## Decision

**rustls does the handshake, and hands over its keys** through its kernel API ([`net/records.rs`](../crates/net/src/records.rs)). The wire is still TLS 1.3,
and talks to a member that runs rustls alone. rustls still derives every key and opens every record. Ours are the cutting into records, the call that seals one,
the counters, and the handling of key updates, tickets and alerts. The tests run those against rustls in both roles.

| For each hop, besides the kernel's | Before | Now |
| --- | --- | --- |
| Copies of a small write that is sent | 3 | 1 |
| Copies of one that is received; if it spans records | 2; 3 | 1; 2 |
| Allocations for each record | 2 | 0 |

After the handshake, a record that can't be opened closes the connection with no alert.

## What went wrong

- We took allocations for a large cost. A pool for all of them gained 1%: the cold part is the code, and not the heap.
  Private huge pages show the same, since processes then stop sharing their code in the cache.
- That sharing also spoilt a first comparison. An agent with the nodes' binary seemed 13% cheaper than its neighbours. So one machine flatters agents.
- We looked for wasted system calls, timers and file work on the agent's thread, and found under 2%.
- Streaming writes and deep small writes hardly moved. The agent takes 8 to 12 µs for a small write, and the nodes about 50.
