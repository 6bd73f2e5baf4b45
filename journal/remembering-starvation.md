# Remembering that nodes have been starved

## Status

Current. It adds to [health](health.md) and [silence](silence.md).

## Problem

A lack of CPU passes by itself, and visits one node after another. Targets fled each in turn ([T47](bugs/T47-a-shortage-that-goes-round.md)).
Yet a node that stays starved, or is dead, must lose its targets, and at first nothing tells the two apart.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Always wait longer | Every failover in a calm cluster would pay for it. |
| A volume that has just moved asks for more evidence | No target moves twice, but all still move once. Those were 1,414 of the 1,443 needless moves. |
| Remember for longer what most peers have had | Half of the nodes must first be condemned. It also shelters bad drives and links, which don't pass. |
| **Each shard remembers one starved peer** | In seven turns of the simulator's five racks, needless moves fell from 204 to 0 with starvation, and from 209 to 0 with pauses. |

## Decision

[`Starvation`](../crates/core/src/health/starvation.rs) begins when a peer is sick for lack of CPU, or when a lost peer turns out to have paused for under 2 s. Later pauses renew it, and so do the shard's own spells.
It lasts five to ten minutes, in which:

- a lack of CPU condemns only after 30 s, unless a request would wait 3 s, its time in the queue included;
- a silent peer that has itself been starved gets four times its longest pause, between 0.4 and 2 s. So do all, once two nodes and a tenth of them have been ([T200](bugs/T200-one-pause-slows-every-failover.md)). A sick peer had 2 s already. Pauses in a row get 3 s in all.

A pause is a gap in the times that a peer's heartbeats bear. A lost connection leaves one too, so the gap counts only if the peer's latency has risen with it. That needs no new message.

## What went wrong

- At first a moment of heavy loss ended the wait. In one run on real sockets, one starved node of six was then condemned. The likely cause is a few needless retransmissions. Only the main symptom counts now.
- At first neither wait looked at queues, which stood for up to 31 s ([T87](bugs/T87-a-starved-node-is-waited-for.md)).
- Pauses of over 2 s still move targets each time. They are outages, and waiting would spend too much of P4's 10 s.
- A shard hears only its own peers. In a large cluster several nodes may each be the first that their peers see.
- The memory is lost in a restart.
