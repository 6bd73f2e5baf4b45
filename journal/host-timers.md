# A host's timers: one estimator, and paths that race

**Status:** current. It replaces the host's liveness detector and fixed timeouts in [the host agent](host-agent.md).

## Problem

A host that lost 2% of its packets stalled for 0.42 s: two of TCP's timeouts, which are never below
200 ms. The agent pinged a shard after 100 ms without a word, and gave it up after 400 ms. It then
took a follower's word that the target was well, and sent everything again by way of that follower,
even if the target was only busy. Six constants tuned this, and none knew how fast the path was.

## Options

- **Lower TCP's least timeout** (`TCP_RTO_MIN_US`). It needs Linux 6.15, and does nothing for a path that is cut.
  Two `setsockopt` calls were tried on top of the third option, on every connection. They would help with heavy
  loss. They are not in, because health prices a lost segment at 200 ms and counts every retransmission as one.
- **Send a copy of any request that is late.** Lateness is mostly a queue, and copies lengthen it. Not built.
- **Ping early, and move only when another path proves better.** A ping is a packet behind the lost one, so
  TCP resends at once. If the ping is lost too, a `Locate` goes to the target by way of each follower.
  Requests are sent again only if that answer comes while the direct path is still silent.

The longest wait in ms, for seeds 1 to 3 of `workloads/sick/host-loss-*.toml` with `--load 2`. These are debug builds in
memory, run side by side on a machine with a load average of 60.

| Two hosts lose | Before | Ping and race | The same, with TCP's timeout at 20 ms |
| --- | --- | --- | --- |
| 2% | 270, 233, 270 | 41, 148, 38 | 25, 37, 53 |
| 10% | 541, 573, 650 | 483, 265, 441 | 157, 162, 157 |

At 2%, the writes' 99.9th percentile fell from 87–113 ms to 15–21 ms. CPU time did not change.

## Decision

The third. Each path has one estimate of its round trip (`agent/round_trip.rs`), taken from whole requests, so
it stretches under load. The ping, the stall and the pause between rounds of `Locate` follow from it. One
constant is left, the least timeout of 5 ms. The host has no notion of a lost shard any more, and needs no rule for
its own stalls: a false alarm costs a few small messages, and no data.

A target that is stopped answers on no path, and one that is overloaded drops what is relayed to it. So neither is sent
a second copy. A relay that falls two rounds of `Locate` behind the other follower is left.

## What went wrong

- At first the relayed answer won the race outright. A target that wakes from a pause answers on all paths at
  once, and in the simulator the relayed answer sometimes came first. The direct path now has one more timeout.
- At first a stalled path that spoke again had its timers stretched, as TCP backs off. So each loss switched off the
  cure for the next. Now only an answer to an earlier round does that, since it shows that the resend was needless.
- While a disk was relayed, each answer started another round of `Locate`. That had been so all along.
- The gain shrinks when the machine is short of CPU, since the timers stretch with the noise. At a load average of 90 and
  `--load 3`, the first version waited 76 to 260 ms at 2%, against 230 to 455 before.
- The simulator shows little of the gain: at 2% its longest waits went from 437–604 ms to 208–606. In its model a later packet
  never shortens a loss, so pings mend nothing, and every path of a lossy host is stalled for much of the time.
