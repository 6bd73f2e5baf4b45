# Sharing a shard's log and memory

**Status:** current. It adds to [the scheduler](scheduler.md) and [turns](turns.md).

## Problem

Requests waited for 14 to 48 s where the drives needed 2.8 s for all that was queued. Followers took all the log that a store freed ([T985](bugs/T985-a-target-starves-behind-its-nodes-followers.md)).
A full shard dropped what was relayed ([T986](bugs/T986-relayed-requests-starve.md)). A deep queue of small writes sat through a round of large ones for each ([T987](bugs/T987-small-writes-starve-beside-large-ones.md)).
The goal was twice what the whole queue needs. The plan was one queue for the whole shard, in order of deadline.

## Options

Each figure is the longest wait in seconds, in one run of the simulator's `starvation` or `queues`. The commit "Keep the trials of sharing a shard" has the trials, as a patch to a19f3874 with switches in `TRIAL`.
The last row of the first table is from a later commit, which also has the changes to credit and sockets.

### The order of writes

| | 32 writes of 4 KiB beside bulk writers; the queue needs 2.8 | 32 of 256 KiB beside small writers; 2.6 | Dead node, slow drives; the limit is 10 | Small link; the limit is 7.5 |
| --- | --- | --- | --- | --- |
| Equal turns, as before | 16.5 | 4.7 | 9.8 | 4.0 |
| By deadline: in order of arrival at the shard | 13.6 | **9.7** | | |
| By deadline: its turn, or half a second after it arrived | 10.7 | **8.5** | | |
| The smallest patch: turns of 64 KiB | 4.2 | **8.6** | | |
| A turn holds as much as the average waiting write | 4.2 | 4.6 | **11.7** | **8.2** |
| Half of that | | | **10.7** | 5.0 |
| The whole of it, but one turn for each 100 ms waited | 7.2 | 4.7 | **10.1** | 4.0 |
| Small writes share an eighth of a round | 3.8 | 4.6 | 9.9 | 4.0 |

A deadline fails because the shard does not know it. Most of a VM's queue is still in the VM, and an agent sends about 16 small writes in a round trip, or 4 large ones.
In order of arrival, a round trip is the whole queue, so a deep queue takes two to eight times that. `backlog_ms` can't tell 4 waiting writes from 32.

So we had the agent send its whole queue while pings are quick. With turns of the average write, 32 writes of 32 KiB waited 5.9 s in place of 14.6.
With turns by depth too, 32 of 256 KiB waited 10.5 s in place of 19.7. But a link that majorities need then carried 59% of its capacity in place of 94%, and three more of `saturation` failed.
Pings are probably too rare to show a link that has just filled.

### A store that is short of log

| The queue needs 1.3 to 1.4 | A light VM | The others |
| --- | --- | --- |
| Followers first, as before | 9.5 | 13.8 |
| The smallest patch: targets first | 3.7 | 9.6 |
| A third to targets, and nobody takes room while others wait for it | 2.1 | 7.6 |

Followers have no place in the queue of the shard's own drive. That queue also waits for credit, and for memory that only other shards' followers can free. Two shards would wait for each other.

### Memory for requests

| One host of seven is relayed; the queue needs 2.8 | Its light reader | The others |
| --- | --- | --- |
| Dropped when memory is full, as before | 10.2 | 23.0: the whole run |
| The smallest patch: relays may fill it twice over | 0.006 | 6.2 |
| An account for each host and each relayed volume | 0.008 | 3.2 |

Accounts also cut a quiet VM's wait beside another host's flood of trims from 2.8 s to 0.4 ([K66](bugs/K66-a-host-floods-a-shard.md)).

## Decision

There is no single queue. Each of the three things that can be short is shared where it is handed out.

- **Log:** [`Backlogs`](../crates/core/src/flow/backlogs.rs) gives targets a byte for every two that followers get. A follower that holds a change of owner or a new target's first entry goes ahead of the other followers.
- **Memory:** an [account](../crates/core/src/flow/budget.rs) may hold eight times what is free. A host that has had its share is left unread. Relayed volumes have 32 MiB of their own.
- **Turns:** [small writes](../crates/core/src/flow/queue.rs) share an eighth of the bytes that wait. One deep queue gets all that it needs, and a hundred get nothing extra.

The three cases were run on real processes, on a busy machine whose limited drives set the pace. The queue needs 2.8 s.
The two runs after are of debug builds that share log and memory as above, but **still had turns of the average write.**

| Longest wait, s: the light VM; the others | a19f3874, one run | After | After, with the agent's trial too |
| --- | --- | --- | --- |
| T985 | 37.7; 47.6 | 3.5; 7.3 | 3.6; 6.1 |
| T986 | 13.6; 5.0 | 0.2; 4.7 | 1.0; 5.6 |
| T987 | 18.7; 5.9 | 4.4; 5.1 | 3.2; 5.8 |

The cost in CPU was not measured. A read, or a write that waits, makes two more look-ups in a small table.

## What went wrong

- We expected deadlines to win. Both forms were worse than the smallest patch.
- Turns of the average write passed every new scenario, and broke two old ones, in which the small writers have deep queues too.
- **The goal is missed on a short log,** at 5.6 times in the simulator. We did not trace the rest. A write waits for room at its target and again at a follower.
- **A deep queue of large writes still starves** beside shallow ones ([T1210](bugs/T1210-a-deep-queue-of-large-writes-starves.md)). The shard would have to be told how deep each VM's queue is.
- A change of owner still waits behind its own host's unread requests, and behind its own volume's writes at a follower.
- Relayed writes beyond a volume's share were dropped one by one, which wasted half of the drives' work ([T1500](bugs/T1500-relayed-writes-collapse.md)).
