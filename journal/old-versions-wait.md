# Open every old version, and serve only the last two

## Status

Current. [UPGRADING.md](../docs/UPGRADING.md) and [VERSIONS.md](../docs/VERSIONS.md) say how it is used.

## Problem

Twelve open bugs, and halves of six more, existed only while a cluster served at version 18 or 19: those versions have no place for their fixes. Every new feature also had to work at four versions.
What those versions stored must open for ever, but nothing needs to serve at them.

## Options

| Option | Outcome |
| --- | --- |
| Go on serving at every version | The bugs stay for as long as an operator does not finalise. |
| Raise `Version::OLDEST` | Old data no longer opens. On such a build an emptied node also labelled itself 20, and after a rollback it finalised a cluster at 19 unasked. |
| Each member converts itself as it starts | The first one ends the way back, and splits a cluster in which another is still old. |
| **Members wait, and a controller commits version 20 once all do** | One stop of the whole cluster, or a roll through 0.3.0. |

**How a controller waits.** A second small program would have needed its own links, status, tokens and checks of marks. The whole controller with its catalog's guard closed already changes nothing,
so it runs that way, with only the parts that listen. It accepts old builds, and so learns what each runs. It sends no heartbeat, so each member goes on to dial every controller.

**How an empty member says nothing.** Every frame needs a version, and 0.3.0 refuses one below 18. So it speaks 18, which raises nobody, and its hello admits only ends at 20 or later.

**Whom an empty node hears.** With controllers alone, a node that came back empty would have stayed out for as long as they were down. So after a second it also listens for its peers.
An empty agent does not wait at all: it has nothing to label but its folder, which it does on the first word.

## Decision

The option in bold. It stops at version 20, and so does `upgrade finalise --without`, so that 0.3.0 stays a way back.
A node opens its stores at their own version, and then raises it, as a finalisation does. So the store still writes a few records in old versions, and keeps that code.

## What went wrong

- The plan was to lock the migrations that are open. A log at version 20 takes no first lock once the offer is made, and 0.3.0 must apply each record alike. A new generation would change the destination's socket. So [K22](bugs/K22-a-destination-takes-a-disk.md) stays for those.
- A hello that admitted only 20 and later even while serving would have kept out a node that returns at 19 on 0.3.0: it judges the answer before it learns from it.
- `baton up` waited for its controllers to be ready before it started the nodes that they wait for.
- A waiting member's directory is read-only. Its late save could otherwise have overwritten a roster that the running node had confirmed.

## What a tester found

Three clusters of 0.1.0 and three of 0.2.0 were killed under load, and started on this release, whose members were killed eight times as they took over. Each reached version 20 by itself, and was finalised. Every sector and snapshot read right, with each node down in turn.

Three more had a clone and an open migration, and an emptied node, an emptied host or a dead node. Two first waited on this release and went back to their own. Each then took 25 kills as it rose, went to 0.3.0 and back, and was finalised with all its data.
