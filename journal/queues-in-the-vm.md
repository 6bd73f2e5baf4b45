# The queue in the VM

**Status:** replaced by [one scheduler](scheduler.md).

**The problem.** P4 counts from when a VM sends a request, and a VM may have 32 waiting. `node-crash.toml`
broke it in two runs of six, while the one disk under all shards was slow. The victims were logs, with
writes of 64 and 256 KiB. They had broken it on [a narrow link](narrow-links.md) too. Our scenarios saw
neither, since they counted from when the agent took a request, and dropped what it would not take.

We reproduced it twice. [New scenarios](../crates/sim/tests/scenarios/queues.rs) give each VM its queue.
And real processes ran half of `node-crash.toml`, without the drain, on one throttled queue in memory, for
24 s. That throttle was a throwaway. Every figure here is one run, on cores that other work kept busy.

## Four causes

1. **The urge was lost when it mattered most.** Large writes [pause](saturation.md) until their queue has
   stood for 4 s. The agent took a queue to have ended if it was given no request for a second, which is
   also what happens when answers are that far apart. Now [the evidence](../crates/core/src/agent/disk/backlog.rs)
   is room that the VM leaves unused.
2. **Pauses never counted as futile while lanes had lines.** So they went on in deep overload, where they
   protect nobody. Deleting that condition took the logs' worst from 8.4 s to 5.3.
3. **Large writes had about half as many turns.** A closed window let through three of them, or six small
   ones, and a line charged them twice the usual write. Now it is four of any size, and 8 KiB. Six of any
   size was as fair, but lengthened every queue behind the host. Three would have halved what small writes
   get from a disk that is slow whatever it is given.
4. **A volume could stop for seconds to let its third replica catch up.** The lag allowed to that replica
   was meant to follow the real one whenever it did not set the pace, and in one case didn't. A scenario
   showed this as a database that waited 7.2 s, where its neighbours waited 0.1. Catching up also took half
   of the volume's turns, and now takes a quarter.

The lane to a shard's own disk now also makes room for its line, as those to peers did. That is from
reading, and our runs did not show it to matter.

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

Placement is random, so the narrow link's load differs from run to run.

## What arithmetic allows

With perfect fairness, the wait is all that the VMs have queued, times its copies, over the bandwidth. In
the runs above that is about 240 MB once the web servers' queues have filled, so three copies need 8 s at
85 MiB/s. **We aimed for 5 s at up to four times the load, and no scheduler can give that.** Slowing
catch-up on such disks looked as if it would get us under 10 s. It gave 11.0, and was dropped.

The volumes that need the narrow link have about 70 MB queued, which is 3 s at 180 Mbit/s. But TCP shares
the link by connection. In the run that took 13 s, the slowest volumes had 22 MB queued and got an eighth of
the link between them, so we take them to have shared one connection. That alone is 10 s. That limit remains.

## Should the pause be deleted?

Logs are 3.5% of writes, so whatever they wait is in the fleet's p99. But without the pause the busiest
databases wait instead, since 32 in flight is too few for them once a write takes 30 ms.

| The fleet's write p99, from when each was due | With the pause | Without |
| --- | --- | --- |
| A disk of 340 MiB/s, in two pairs of runs | 0.4; 2.0 s | 1.3; 2.3 s |
| Of 300 | 5.6; 1.8 s | 1.8; 1.8 s |
| Of 170 | 22.9 s | 23.1 s |
| `neighbours/flood.toml` on one of 1,000: the neighbours' | 22 ms | 16 ms |

The first pairs, and that at 170, are from before these changes. **The runs can't tell the two apart.**
The pause stays, because in the simulator, which has no noise, it takes small writes' p99 on a disk that is
just too slow from 586 ms to 67. A longest pause of 200 ms helped nothing, and 175 failed that scenario.

That scenario had passed by 28 writes in 15,800. We took this for chance, but it was the first cause again,
the other way round. Logs with no queue in their VMs were urged on in its fifth second, and it ended in its
sixth. It now passes by 185, and 16,000 are offered.

## Also

A full disk and a narrow link each had a rule for whether a follower is needed.
One function now decides, after every event.
By `perf`, it and all that it calls take under 0.4% of a node's CPU.
