# Gateways

**Status:** current. It replaces a connection from every shard to every controller.

## Problem

Every shard and every host dialled every controller. With 1,000 nodes of 16 cores and 6,000 hosts, each controller needed 22,000
descriptors, where a process may be allowed 20,000. Two more costs grew the same way. Each new connection was sent a list of all
16,000 shards, and each shard's mark was a row of its own in the catalog, written every second.

## Options

The numbers are for that fleet, by arithmetic. Only the last option was built.

| | Connections to a controller | Against |
| --- | --- | --- |
| Each machine dials every controller | 7,000 | More controllers add no capacity |
| Each machine dials one, and the API redirects a call to it | 2,333 | One migration needs two hosts and up to 96 shards |
| Controllers dial on demand | Few | Hosts don't listen, and placement needs every report |
| **Each machine dials one, which forwards for the others** | 2,333, and 7,000 on a last survivor | Two of three commands take one more hop |

## Decision

- **A node's shards share an uplink,** which has a thread of its own, so a stuck shard silences only itself. `core` did not change.
- **A machine ranks the controllers by rendezvous hashing,** and dials down the ranking until one sends heartbeats.
- **A controller sends heartbeats only while it has the catalog and hears every live peer.** So death, a stop and any partition
  have the same remedy. At worst every machine connects to every controller, which is the first option above.
- **Gateways keep no state for forwarded calls.** The high half of a tag names the controller that made the call. The caller keeps
  the call, and sends it again when the member's route changes. Commands were safe to repeat already.
- **The gateway does the catalog's work** for its machines, and passes on the reports that it has accepted. Hosts' latencies are
  summed first. So every controller still knows every shard's load, and its highest volume and generation.
- **Marks.** The gateway saves them, in one row for each node. The others remember them too, answer with them, and save any that has
  not risen for 3 s. So a mark outlives a gateway that dies before saving it.
- **Every five minutes or so, a machine visits another controller.** Otherwise a revoked controller that kept running could hide
  its own revocation from its machines for ever. It can still do so until the next visit, where it used to be half a second.
- The list of addresses has one entry for each node.

The figures are in [the earlier runs](earlier-figures.md#ten-times-the-members).

## What went wrong

The first version passed every test, and a run at a tenth of the size. At full size, on a machine so busy that each thread had a
sixth of a core, it did not get its members connected in 180 s. Three loops each kept a late controller late:

| Loop | Remedy | Restart of all three, after it |
| --- | --- | --- |
| A handshake was given up 500 ms after its accept, though it had spent that time in our own queue. This was in `net` before, and held for shards too. | Its time counts from our last step. | 62 s |
| A late controller made machines dial the others, and each then passed on every report, so all had three times the load. | A machine waits 3 s for a controller that picks up. No report is passed to a peer that has the shard itself. | 48 s |
| The endpoint sent a pong every 100 ms to each host that it had yet to read. With 6,000 waiting, that took the whole turn, in which only 128 were read. | Only shards send them. A controller's turns are 16 times as long. | 3.3 s |

Those are single runs, at load averages of 45 to 65 on 32 cores. We first blamed the cost of reports, and made a node send its
shards' in one packet. That is kept, but it did not cure anything.

Still open: every controller handles every report, so that cost does not fall with more controllers. Each change to the roster makes
every controller read all of it.
