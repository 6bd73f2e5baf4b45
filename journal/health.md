# One judgement of health

**Status:** current. With [the scheduler](scheduler.md), it replaces [a rule for each symptom](overload-rules.md).

## Problem

A dead node cost under half a second, and a sick one up to 20 s. Each symptom had a rule of its own, and loss, distance, slow reads and a
starved CPU had none. Worse, a peer whose round trips were slow was given *longer* before it counted as lost, so a node that crept away kept its targets for good.

## Options

Each of these was settled by reasoning or by one failure, and not by building both.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who judges? | Each shard judges itself, against figures that its peers advertise. All three replicas then see one verdict. | Followers that score their target, as in IASO. Each needs the round trip between the other two, so a heartbeat grows with the number of peers. One bad link also makes one follower stand in vain. |
| Whose fault is a slow link? | A shard owns only what the best third of its links show. | The mean: with three nodes, one sick peer is half of a healthy shard's links. |
| How do targets leave? | The followers count a sick target as lost, and elect another. | A target transfer first, as the design had it. That takes two round trips on the bad link, needs the election as its fallback anyway, and the two race. |
| How is loss seen? | TCP's count of retransmissions, priced at its 200 ms timeout. The network layer was reading `TCP_INFO` already. | Heartbeats' round trips alone. A busy link between nodes mends a loss in a millisecond, while the hosts' quiet links wait out the timeout. |
| How do probes bypass our own queues? | The lesser of the heartbeat's round trip and TCP's. A drive is only as late as the time in which it moves 2 MiB. | A second socket for each pair, which doubles the descriptors and needs keys of its own. |

## Decision

A shard's latency is the sum of its round trip, its cost of loss, how late its timer is, and the slower of a flush and a read. It is sick once that has been four times its median peer's, and
5 ms more, for a second. Good moments take back half as much as bad ones add. Peers advertise a figure that stays near their peaks, so that where all are erratic nobody stands out.
Heavy loss is [also weighed by itself](bugs/T61-slow-drives-hide-a-lossy-node.md).

A target leaves only if each of the other replicas is well, or four times quicker. Nothing brings it back. The balancer gives the shard no target for 10 s after it recovers, and twice as long after each relapse.

The same measurement sets how long a shard waits for a silent peer: 400 ms, and up to 1.6 s more if its own CPU or network is erratic,
or the peer is sick. [In a calm cluster](silence.md) it waits less.

[Performance](earlier-figures.md#sick-nodes) has the figures.

## What went wrong

- **The first false verdict came from the store's clock.** It dated a read from the previous turn, which on an idle shard is up to 50 ms earlier. The drives' latency metric had always had that error.
- **A narrow link was invisible.** With fair queueing, a connection that carries only heartbeats is as quick as ever, and it was the "best third". Links that bring data now go first.
- **Stale figures condemned a node** when all nodes became distant at once: its peers' last heartbeats dated from before the fault. A comparison now needs one fresh figure. [A fresh heartbeat can carry a stale one too](bugs/T18-everyone-far.md).
- **We made a shard that hears nobody advertise 400 ms.** Every shard does at its start, and that blinded its peers for eight seconds.
- **A dial gave up after 200 ms.** So with all nodes 400 ms apart, connections that TCP had timed out were never made again, and I/O stalled until the fault ended. One overdue connect is now left open beside the later ones.
- A verdict can't tell a node whose link is narrow from one that is offered too much, if only its own link is full. It is condemned in both cases.

A later review found these in the simulator. Each now has a test.

| Fault | What happened | Now |
| --- | --- | --- |
| Two nodes are sick, and a third gets its data only from them | The healthy one was condemned, and its figure hid theirs. No target moved | A heartbeat tells how bad its sender's best links are. A peer whose every link is bad is no evidence |
| A target's drive hangs, and another replica is 20 ms away | "Both others are well" was false, so I/O stalled for as long as the drive | Four times quicker will do: 1.0 s |
| One node loses 10% of its packets, and another dies | The survivor kept losing the lossy node, and stalled for 7 to 12 s | A sick peer is given longer: 4 to 5 s |
| One volume reads more than any drive can serve | It condemned each node in turn, and took its neighbours along | Only a move can tell that from a slow drive. So it moves once, and stays if the trouble follows |
| The same | The drive's queue was called "long round trips", from one bad moment | The symptom is what added most over the whole second |

How a volume tells its own load from a fault has [changed since](bugs/T2-bursts-move-targets.md).
- **At 30% of loss, targets once took over 4 s to leave. That is not fixed.** The likely cause is that a shard judges itself. It needs fresh heartbeats to do so, and both followers must then get its
  verdict with an echo, all over the links that are failing. Enough gets through meanwhile that they seldom lose it at the same moment. The followers measure that loss too, so they could judge it themselves.
