# From 3 nodes to 102

The first round is told first, then [the second](#again-after-the-work-on-saturation) and
[what followed](#a-regression-that-was-not-found).

**In short:** 98 nodes served 500,000 IOPS through a drain and the loss of a rack, with every promise
kept. Offered a million, they served 977,000, but fell behind, and **broke P4's 10 s**. Throughput at
a fixed p99 did not reach the 80% of linear that we wanted.

All figures are measured, from one run each. The machines were virtual, with 8 cores and 8 GiB of
disk. **Their traffic goes through a tunnel, which takes one thread of each machine,** and some had
up to 2.6 cores stolen by neighbours. So these figures are no guide to a real network's latency.

## Method

Installed as in [separate-machines.md](separate-machines.md): three controllers on etcd, TLS, and
`baton bench --listen` with every answer checked. A node has four shards. For every three nodes there
is one hypervisor, with four agents and three workers.

## The curve

Commit 6f637ea, three racks. Nodes were added to the running cluster between sizes. For each node
there are 20 equally busy VMs with two disks. Requests are 4 to 16 KiB, and 75% are writes. Each point is
8 s of open-loop load after 3 s of warm-up, which is too short to show the cleaner's steady state.

Write latency in ms, as p50 / p99, through the tunnels:

| IOPS offered for each node | 3 nodes | 12 nodes | 48 nodes |
| --- | --- | --- | --- |
| 2,500 | 3.0 / 4.5 | 3.0 / 5.3 | 3.4 / 7.5 |
| 3,700 | | | 3.7 / 8.7 |
| 5,000 | 3.5 / 6.2 | 4.4 / 8.5 | 5.1 / 14.4 |
| 6,200 | | 5.4 / 12.6 | 6.5 / 18.0 |
| 7,500 | 4.2 / 7.2 | 5.7 / 25.9, and again 6.3 / 15.1 | 7.9 / 22.7 |
| 10,000 | 5.2 / 18.7 | 8.2 / 28.3 | 12.4 / 60.1 |
| 12,500 | | 10.4 / 105 | 16.6 / 167 |
| 15,000 | 42 / 1,442, and again 17 / 369 | 13.9 / 382 | |
| 20,000 | 610 / 7,086 | | |

All that was offered was served, except on 3 nodes in the first run at 15,000 (43,931 in all) and at
20,000 (48,681). No run had a violation or an error. On 48 nodes, 2 targets changed at 7,500 and 7 at
12,500, with no fault of our making. The first 48-node point began as the last nodes were joining.

The most that was measured under each limit, and its share of linear growth from 3 nodes:

| Write p99 | 3 nodes | 12 nodes | 48 nodes |
| --- | --- | --- | --- |
| 10 ms | 22,500 | 60,000 (67%) | 178,000 (49%) |
| 30 ms | 30,000 | 120,000 (100%) | 360,000 (75%) |

The limits were chosen after the runs, and the steps are coarse. Throughput alone grows in
proportion, to 600,000 IOPS on 48 nodes. It is the latency that gets worse.

**What held it back.** Near saturation on 3 nodes, the shards were each 31 to 35% busy, flushes took
0.5 to 1.6 ms, and the tunnel's thread was 85% busy. Reads, which need no flush, were as slow as
writes at every point. So the queue is in the network. On 48 nodes at 12,500, the median node used
3.3 cores: 1.1 in Baton, 0.8 in the tunnel (at most 0.9), and the rest in the kernel and the machine's
own services. Our guess at the growth in latency, untested: with more peers, each packet carries
less, and a larger cluster more surely includes a slow machine.

## A drain that loses a rack

Commit 0b2f9fd. 98 nodes in 10 racks, and 32 hypervisors with 128 agents. (We started 102 and 34.
Six machines had faulty links, and were dropped beforehand.) 15,100 VMs and 40,000 volumes, of which
6,800 VMs are busy. The classes are those of `drain.toml`, with less skew, since no one machine could
drive its busiest VM at this scale, and with 0.5% of requests from logs in place of 2.5%. 45 agents
were drained in 30 s. About 15 s into the timed 36 s, a rack of 10 nodes was cut off, and stayed so through
the read-back.

| Through the tunnels | Half a million | A million |
| --- | --- | --- |
| Served, of offered | 499,986 of 499,977 | 977,420 of 1,000,140 |
| MiB/s | 4,034 | 7,885 |
| Write p50 / p99 | 9.0 / 35 ms | 45 ms / 14.4 s |
| Handoff p99 | 63 ms | 916 ms |
| Longest stall, the wait in the VM included | 0.94 s | 36 s |
| Moves finished / failed | 5,310 / 0 | 5,305 / 5 |
| Target changes; most on a volume | 4,051; 1 | 5,253; 2 |
| Errors, wrong answers, lost writes | none | none |
| Volumes with a request unanswered for 10 s (P4) | 0 | **587**, for up to 27 s |
| Baton's cores: median node; median hypervisor | 0.96; 0.99 | 1.39; 1.40 |
| The tunnel's thread: median node; busiest | 67%; 77% | 82%; 96% |
| Creating and attaching the fleet | 42 s | 50 s |

Baton's own processes thus served about 4,000 and 5,400 IOPS for each busy core, tunnels aside. Peak
memory was 567 MiB in a node, and 65 MiB in the agents that we sampled (one on each hypervisor).

## Why a million broke P4

Some nodes were saturated from the start: three had 1.8 to 2.6 cores stolen, and several tunnels were
over 90% busy. Connections to slow nodes were closed 111 times for having 96 MiB queued. Two of the
starved nodes installed 7,706 and 5,281 snapshots, against a median of 419. Even so, only 26 volumes
stalled before the rack went. Another 492 stalled within 3 s of that, and most stayed so until the
load ended.

We got the same pattern on one machine. In a network namespace, run 6 nodes in 6 racks, with 1,200
volumes and 5,000 writes of 16 KiB a second for 40 s. Cap what reaches one node at 320 Mbit/s with
`tc` (it is offered about 330), and after 14 s pause another for good. Write p99 is about 110 ms
until the pause. Then some 50 volumes stall until the load ends.

**A wrong guess.** Nothing limits the sum of all volumes' appends on a link, so we blamed third
copies for crowding out the ones that were needed. We tried sending nothing to a lagging follower on
a slow link, if its volume could do without it. That was worse (1,190 violations against 506), and no
better with a cap of 240 Mbit/s. Dropped.

**The cause, fixed.** About as many targets changed after the load had ended as there were stalled
volumes. They had had no target. Two survivors would elect one only after hearing each other for
400 ms without a hiccup, and on a full link that may never happen. Now they also go ahead once they
have been in touch, and without a target, for a second. A glitch still changes nothing: a short one
doesn't last that long, and a long one loses the peer too. The simulator's
`a_target_is_replaced_although_the_link_between_the_survivors_is_never_steady` saw no election in
6 s before the fix.

| The capped link, one run each | Before | After |
| --- | --- | --- |
| Elections within 3 s of the pause, of 200 | 134 | 192 |
| Slowest 1% of the writes due in the pause's second | 27 s | 3.6 s |
| Volumes that broke P4 | 48 | **95** |
| Longest stall | 28 s | **38 s** |

**Still open: a link that is needed, and too small.** With a target for every volume, all of them
write to the capped node, and its queue grows for as long as the load lasts. The link is only 3%
short, yet waits pass 10 s within 4 s, so much of it must be going to waste. We suspect resent
appends, snapshots and repair, and have not measured that. A limit in bytes for each link, which
counts all three, is the next thing to try ([done since](overload-rules.md)). No answer was wrong in any of these runs.

We did not trace a volume in the 98-node run, or repeat that run after the fix. Expect it to break P4
still.

## Again, after the work on saturation

Commit 00be67e, the same kind of machines and the same method, with a working set of 2 MiB a disk.
One run each; write p50 / p99 in ms.

| IOPS offered for each node | 3 nodes | 12 nodes | 48 nodes |
| --- | --- | --- | --- |
| 2,500 | 5.1 / 7.5 | 4.7 / 7.7 | 4.8 / 10.02 |
| 3,700 | 3.9 / 37 | 3.8 / 8.0 | 3.9 / 9.5 |
| 5,000 | 4.2 / 6.7 | 4.9 / 10.01 | 5.6 / 13.8 |
| 6,200 | 4.6 / 25 | 6.4 / 21 | 7.3 / 21 |
| 7,500 | 5.1 / 24, and again 5.5 / 24 | 6.8 / 16 | 9.5 / 24 |
| 10,000 | 6.4 / 146 | 9.4 / 22 | 14 / 98 |
| 12,500 | 7.6 / 498 | 12 / 75 | 19 / 1,889 |
| 15,000 | 8.7 / 3,514 | | |

No run had a violation or an error. On 48 nodes, 6 targets changed in three of the runs, because both
followers lost them.

**48 nodes do what they did before:** 178,000 IOPS within 10 ms, and 360,000 within 30. Their share of
linear is now 74% and 100%, but only because the three nodes did worse than last time. Those had
single seconds of 35 to 200 ms, and TCP retransmitted 70 to 330 times on each machine in one run. We
don't count that as meeting the goal.

**102 nodes** in 10 racks, with 34 hypervisors and 136 agents, under the drain described above. A rack
of 10 was cut off about 10 s into the timed part. These two runs used CUBIC in place of the machines'
BBR, on a suspicion that later proved idle.

| Through the tunnels | 700,000 | A million |
| --- | --- | --- |
| Served, of offered | 700,100 of 700,035 | 995,802 of 1,000,140 |
| Write p50 / p99 | 11 / 47 ms | 26 ms / 4.8 s |
| Handoff p99 | 100 ms | 322 ms |
| Longest stall, the wait in the VM included | 8.6 s | 28.5 s |
| Moves finished / failed | 4,997 / 0 | 4,997 / 0 |
| Target changes: the lost rack's, and others; most on a volume | 3,921 and 25; 1 | 3,918 and 68; 1 |
| Errors, wrong answers, lost writes | none | none |
| Volumes with a request unanswered for 10 s (P4) | 0 | **7**, for up to 12.7 s |

At a million, p99 was 3.6 s before the rack went, so some machines were short from the start. We took
no sample of their CPU under load this time; in the first round it was the tunnels. **P4 still
breaks,** on 7 volumes where it was 587. Every such request in the report is a write of 64 or 256 KiB
by the `logs` class, so we suspect that large writes lose out to small ones on a full link for too
long. The later changes to bulk writers were not in this build.

## A regression that was not found

A repeat of the million at 7e2c773 served about 800,000, and was cut short. To tell the code from the
machines, both commits ran in turns on the same 12 nodes and 4 hypervisors, each installed afresh. The
workload was that drain's, cut to the same load for each node, and then 1.4 times that, for 14 s.

| Served, and write p99 | 117,845 offered | 164,754 offered |
| --- | --- | --- |
| 00be67e | 117,854; 35 ms | 164,567; 1,032 ms |
| 7e2c773 | 117,849; 32 ms | 164,317; 1,248 ms |
| 00be67e | 117,687; 65 ms | 164,724; 363 ms |
| 7e2c773 | 117,895; 33 ms | 164,755; 84 ms |

No run had a violation. 00be67e changed 8 targets in each of its lighter runs, with no fault, and 7e2c773
none. The two can't be told apart, even at the edge of saturation. In the slow run, creating the fleet had
also taken 60 s against 36, and that touches almost none of the code that had changed. So we blame that day's
machines. A cost that appears only with a hundred peers would not have shown here.

## A hundred small nodes

We meant to repeat the million after the work on full links. The 139 machines could not be started, and
what was left of the budget paid only for smaller ones. Seven of those had faulty links, and were dropped
beforehand. That left 97 nodes of 3 cores and 2 shards in 10 racks, and 16 hypervisors with 64 agents. The
fleet was the same, at 40% of the load, with 21 agents drained. A rack of 9 was cut off 10 s into the timed
part. Commit 3cf7a60, one run.

| Through the tunnels | |
| --- | --- |
| Served, of offered | 400,096 of 400,002 |
| Write p50 / p99; p99 in the second of the cut | 20 / 137 ms; 420 ms |
| Handoff p99 | 203 ms |
| Longest stall, the wait in the VM included | 1.84 s |
| Moves finished / failed | 4,954 / 0 |
| Target changes: the lost rack's, and others; most on a volume | 3,716 and none; 1 |
| Violations and errors, over 16.5 million requests | none |

Before the cut the nodes were 63 to 80% busy. The median one spent half a core in Baton and as much in the
tunnel. The hypervisors' tunnels were 59 to 92% busy. Reads were as slow as writes, so the time again went
in the network and in waiting for a core. Nothing fell behind, so the fixes for full links were hardly tried.

## Connections at ten times the target

**Replaced by [gateways](gateways.md).**

Every shard and every host keeps a connection to every controller. With 6,000 hosts and 1,000 nodes of
four shards that is 10,000 descriptors, and it passes 20,000 at 14 shards a node. We looked for a
simple way out, and found none.

- *One shard speaks for its node.* Commands, requests and link events all need an envelope, and one
  stuck shard would make the whole node look lost.
- *A host dials one controller.* Then controllers must forward to each other, and know who has whom.
- *Controllers dial on demand.* Hosts don't listen, and placement needs every shard's report.

So it is unchanged. The units allow a million descriptors. Where only 20,000 are to be had, a cluster
of that size must keep to about ten shards a node, since calls to the API need some too. No controller
has been run with more than about 650 members.
