# An unanswered relay shortens a silence

## Status

Current. It adds to [silence](silence.md). With [the order of elections](order-of-elections.md#those-that-hosts-wait-for-go-first), a silent rack stalls for 64 to 75 ms. **The aim of 70 is met in most runs, and not in all.**

## Problem

A silent node or rack stalled its volumes for 137 to 154 ms at the load of `peak-faults.toml`. Of that, 100 ms is two heartbeats, and 18 the redial. The aim is 70 ms, while pauses of 40 ms move nothing.

## Options

| Option | Verdict |
| --- | --- |
| Heartbeats every 20 ms | It more than doubles an idle node's CPU. |
| A target is lost 5 ms after a relayed request goes unanswered | An earlier trial: stalls of 28 to 120 ms, but six pauses of 40 ms moved 205 targets. |
| A verdict for each volume that has a request waiting | Not built. Elections already begin with the busy volumes, and an idle one waits 50 to 300 ms, in which a target that is heard again keeps it. |
| Repeated probes in place of the redial | Not built. A busy connection that has lost a whole window sends nothing for 200 ms, whatever it is sent. |
| **38 ms after its last word, if a relayed request is unanswered, and then the redial** | Chosen. |

## Decision

A host whose target has been mute for about 15 ms asks through the followers. The target answers that at once, with no flush, so a follower that hears nothing need not wait for two heartbeats to be missed.
It dials the target anew 38 ms after its last word, and no sooner than 19 ms after the relay. If 15 ms more bring no word, the target is lost. No message has changed.

A host's complaint still decides nothing. It only makes both followers listen for an answer, and a target that runs gives one.

The shorter wait applies only while all of these hold:

- No heartbeat, and no awaited answer, has been over 9.5 ms late for 5 to 10 s.
- Another peer has spoken since the relay, on a link that has lost nothing lately.
- The target's node is not [suspected of pausing](remembering-starvation.md).

In the simulator's fleet of ten nodes, a silent node or rack stalls a write for 57 to 60 ms, in place of 109. Six pauses of 40 ms, glitches of one node for up to 30 ms, and glitches of all for 20 to 90 ms move no target.

On real processes, `peak-silences.toml` ran three times at 5cb2768c, in memory on 32 quiet cores, with a stale build profile. No build without this change ran beside it.

| | Longest stall, ms | Targets moved |
| --- | --- | --- |
| A silent rack | 84, **85**, 76 | Its own, once each |
| Each of 18 pauses of 40 ms | 52 to **188**; the median is 141 | None |

## What went wrong

A pause of 40 ms stalled some request for three or four times as long. The redial falls just before the node wakes. It is answered in time, and replaces a connection that still has appends in it.
Nothing told the targets, so they probed only 100 to 150 ms later. Each row is one run with two pauses.

| | Longest stall, ms |
| --- | --- |
| As it was | 170, 170 |
| The redial is dropped if the old connection has brought anything since | 167, 170. The handshake's answer leaves in the same turn as the node's first words, and ahead of them |
| **A target probes as soon as a connection has been replaced** | **50, 54** |
| Both | 53, 54 |

Only the probe was kept. It mends any other reset too.

A node that stops for 55 to 120 ms out of a very clear sky now loses its busy targets, once. That pause then ends the short wait for 5 to 10 s.

Five of 2,000 seeds, which demote with no delay, then demoted a voter that had not missed one heartbeat. A peer that is lost this way now keeps its vote until it has.

## What a tester found

Four real nodes ran at a raised priority under four migrating VMs, and had ten faults, each after 11 s of calm. Followers lost a peer five times after 54 to 63 ms, so the short wait was on. No answer was wrong, and no volume changed its target twice.
Nothing moved when the hosts were cut off from a target for 6 s, even with drives of 60 ms, or with one follower cut off too. Nor did a pause of 40 ms move anything.

A target that has no room for requests drops a relayed one unanswered, but the redial then brings its word. That was only read.
