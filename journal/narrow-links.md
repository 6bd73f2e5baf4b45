# One link that is too small

**Status:** replaced by [one scheduler](scheduler.md).

**The problem.** Six nodes and 1,200 volumes take 5,000 writes of 16 KiB a second, for 40 s. What reaches one
node is capped with `tc`, below the 330 Mbit/s that it is offered, and after 14 s another is paused for
good. With [lanes and windows](saturation.md) alone, this still broke P4. Each volume is offered four writes
a second, and a queue of 32 needs over three, so there is little room for unfairness.

Yet about half of what the link carried was third copies, for which no write was waiting.

## The rule

**A copy that a majority can do without gets only what is left over.** A follower is *surplus* while its lane
is jammed or its link is crowded, and the target and the other follower have no such trouble. Such followers stand
last in line, and are sent nothing while the link has a queue. Once one is behind the target's log it stays
there, with no snapshot, until it is needed or the link is clear. Where all are equally short none is
surplus, so plain overload still degrades nothing.

It took five more steps to make that work on real TCP. The simulator had passed after the first.

1. *Last in line is not enough.* Third copies still filled their lanes, and took the link from the hosts'
   connections. They now fill a quarter at most.
2. *Most senders never saw a jam.* TCP gave each of eight connections an eighth, so only those that wanted
   more had a line. The rest went on sending third copies, and saw only 50 ms more on each trip. So beats now
   time each direction, and half a second of more than 20 ms counts
   as crowded.
3. *An idle follower looked like a stuck one,* since it had answered nothing lately. So a quiet volume's
   third copy was seldom surplus.
4. *The narrow node's own volumes starved.* Their acknowledgements come in behind the data, so their lanes
   shrank to the least: 128 KiB for each round trip, however many volumes shared it. We first took the
   return trip out of what a window hears. Then those volumes crowded out the rest, and a scenario's longest
   wait went from about 2 s to 5.4. **Now a lane has room for one write from each volume that waits,** in
   every round trip. Lanes on one link see much the same round trip, so that shares it by volume.
5. *Catching up took half of a link that had become needed.* `link-full.toml` fell from 603 writes a second to
   320, and its test failed. Over a crowded link repair now goes at 1 MiB/s, and waits longer for each patch.
   That gave 420. The rest was the log that had been kept for a follower while it was surplus, all of which
   had to go before any new write. When such a follower is needed, it now gets a snapshot instead: about 520.

| Real processes, one run each | Before | After |
| --- | --- | --- |
| 320 Mbit/s: requests that broke P4; the slowest, from when it was due | 99; 13.3 s | **0**; 2.3 s |
| 240 Mbit/s | 3,285; 30.2 s | **0**; 9.2 s |
| Targets changed, of which about 200 were the paused node's | 228 and 200 | 198 and 197 |

A later run at 240, on quieter cores, had a slowest request of 2.2 s. Placement is random, so the share of volumes that need the narrow node differs from run to run. At 240 those
alone nearly fill it. Other work kept the cores busy, and in the last runs the driver was up to 1.4 s late.

**With large writes too,** 340 volumes of which 40 write 64 and 256 KiB, the node is offered about 330 Mbit/s
again. Capped at 200, ten requests still broke P4, at 10.1 s. A lane had made room for 16 KiB a volume, which one
large write used up. It now goes by the size of each volume's next write: in a scenario, large writers went from
5 writes in 5 s to over 20. The next run at 200 passed, with 3.3 s at worst, though under another placement. **One
at 180 still failed:** 61 requests broke P4, for up to 13.9 s. There the volumes that needed the link were too many for it, and
TCP gave the connection that carried most of them no more than any other. ([It passes now.](queues-in-the-vm.md))

**Distance passed for a queue.** A review found that a follower over 20 ms away counted as crowded for ever,
on an idle link. It was sent no writes, and its volumes stayed degraded. Only what a round trip takes beyond
the shortest one now counts. That shortest is forgotten at 0.4 ms a second, so a route that grows by 60 ms
is taken for a queue for 100 s.

## Overload changed targets

Up to 28 changed in those runs, and a few in fault-free runs on 48 nodes. A full link loses packets,
TCP then stops for 200 ms or more, and a peer was lost after 400 ms. Now a peer whose round trips have been
taking over 100 ms earns up to a second more, a tenth of that with each echo, so that the one late echo after a
glitch earns little. That is too late for a load that comes all at once: in a scenario with every link
small, the first beats stood behind the first burst for over 400 ms. So a peer has the whole second for as
long as its replicas' messages keep coming. A failover on quiet links takes what it did. A machine that stops without warning for
over 400 ms still loses its targets, since nothing tells that from a death.

## Left

- Hosts' connections and lanes still share a link as TCP sees fit, as in the run at 180. A receiver could deal it out exactly, by
  slowing its own volumes to its peers' pace. But then one peer's bad uplink would slow them all.
- When the link clears, all that were left behind return within two seconds, and may crowd it again.

## Targets make way too

With a node lost and another's link at 9 MB/s, where it is offered about 20, [a scenario](../crates/sim/tests/scenarios/queues.rs) broke P4 in
six placements of sixteen. In the two that we traced, all who waited longest had their target on the narrow node. A third copy stays off that link, but a target's
writes must come in over it, even if both its followers are sound. Those were about a third of what the link was offered, and they stood in the same four
connections from the hosts as the volumes that had no choice.

**Now such a target [hands over](../crates/core/src/replication/target/transfer.rs),** and its replica becomes surplus. All of this must hold:

- Some peer is lost, so that there are volumes with no majority but through this link. Overload alone still changes no target.
- The ways in from both followers are crowded, and the ways out to them are not. The delay is more than the shard's own lateness would explain.
- It has been the target since before that loss. So a volume moves once for each loss at most, and can't go back and forth.

| The longest wait, simulated | Placements 1 to 16 | 17 to 32, tried only afterwards |
| --- | --- | --- |
| Before | 5.3 to 12.1 s; over 10 in six | |
| **The rule above** | **4.0 to 6.9 s** | 4.1 to 7.0 s in fourteen; **9.4 and 9.7 s** |
| A looser test: any two peers' ways in are crowded | 4.0 to 6.9 s | |
| That, and volumes that need the link move too | 3.8 to 6.4 s | |

The looser test would take one node's bad uplink for our own. The last gains little, and moves targets where all need the link alike.
In the two long cases, seven of the twenty logs need the link, where four is usual. That is [the limit that remains](queues-in-the-vm.md#what-arithmetic-allows).

Real processes had the same load and a link of 72 Mbit/s, for 26 s, under three seeds. Before, one run broke P4. After, none did, 9 to 15 targets left the narrow node,
and none moved twice. From when they were due, which counts all that a VM has not yet sent, the slowest writes took 13.9, 12.9 and 16.6 s before, and 13.1, 10.8
and 12.5 s after. Placement is random there, so those pairs show little.

## A target behind a link that drops packets

**This is not fixed.** The independent check's `narrow-targets-link` piles targets on one node, and then drops whatever it is sent beyond 5 MB/s, for 11.5 s.
That is about a tenth of what it is offered, and no node is lost. Writes waited 13.6, 9.8 and 11.7 s, which breaks P4. No answer was wrong.

| Tried, on a busy machine | Longest wait |
| --- | --- |
| Hand over from a crowded link once a host urges its writes on | 10.7 s |
| Hand over from a crowded link at once | 13.0 s |
| Every connection under 20 s old is given 1.5 s longer before it is [redialled](redialling.md) | 8.7 s, in two tries |
| Only hosts' connections, and under 5 s old | 10.2, 10.3 and 10.5 s, in three tries each |

Hosts gave up their connections about once a second, and sent their writes again on the next. We think that the first two failed because such a link drops
large packets and queues nothing, so that beats pass and it never looks crowded. In the simulator, whose links queue, the first did help, but it moved targets
where a scenario demands that overload moves none. The third makes shards slow to find each other after a glitch, which invites elections. None was kept.
What is missing is a way for a target to tell that its own link is losing packets, without taking a host's word for it.

**The check's `lossy-node` then failed in the same way,** with no overload: a node that was the target of every volume lost packets both ways, and writes waited 10.5 s.
Its log shows the sign that we lacked. It gave up 63 connections in those seconds. The next thing to try is for a shard to say in its beats that its connections
to most peers keep breaking, and to hand over to followers whose don't. A glitch breaks each only once, but the storms must show that it moves nothing.
