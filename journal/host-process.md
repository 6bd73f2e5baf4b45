# The host agent's process

Hosts count toward IOPS per busy core, and 600 agents must fit on one machine. So one thread does
NBD, the protocol and the network, on `mio`, with no hand-off between threads for any request. Two
more sleep: one does [all that touches a file](pileup.md), and one serves metrics.

## Our own NBD server

The protocol's two decoders are pure functions of bytes, in about 500 lines with their replies. That
lets the server stop reading a connection between any two requests, read a large write straight
into the buffer that is sent on, and be fuzzed. No NBD crate was tried.

`nix` looks up the socket group by name, which `rustix` doesn't do. `slab` holds a disk's jobs.

## Few system calls

A short read is taken to mean that the socket is empty. A client's socket is watched for room only
while it lacks some, or each reply that the client read would wake the agent. `strace` shows six
calls for a 4 KiB write at depth 1: two waits, two reads and two writes.

## A closed connection's unread requests are dropped

A client that gives up on a stopped or full agent reconnects and writes on. If the agent then read
what was left in the old socket, an old write would land on a newer one. So a hang-up closes the
connection before anything more is read. Requests that were already taken are seen through, in
order, ahead of the new connection's.

That left a window, which was found by reading and then by a test. The hang-up was known only from the last wait. If
the agent stalled after that, and the client closed one connection and wrote on another that was already open, the
agent could read the newer write first and the older one second.

| Option | Cost |
| --- | --- |
| Ask the kernel about a hang-up at every read | A seventh call for each request |
| Ask whenever an attachment has two connections | The same, for any VM with two disks |
| **Ask only if the disk's latest request came by another connection** | Chosen. Nothing for a disk with one connection, and otherwise one call for each change of connection. |

If the connection is still open then, all that was taken from the others was sent before it closed. If no other has
been heard, a write from a connection that has just closed may still land, but before anything that came later.

## Socket paths

A socket's path has 107 bytes, and must stay the same across restarts. When the folder is too deep,
or has characters that a URI would escape, it is reached by a link in `/tmp/baton-sockets-UID`,
named by a hash of its path. An abstract socket would have no permissions.

## Figures

Measured with fio's nbd engine on three nodes of two cores, with data in tmpfs, on a machine whose 32
cores had a load average of 60 to 100. They show where time goes, and are no result.

| | |
| --- | --- |
| Agent CPU for a 4 KiB request, at depth 128 to 256 in all | 6 to 14 µs |
| The same at depth 1, where each request is two wake-ups | 100 to 290 µs |
| Agent CPU for each MiB written | 1.0 to 1.5 ms |
| The kernel's share of the agent's CPU | 62 to 71%; of the rest, copies and AES-GCM lead |
| Slowest write when the target's node is killed; paused (one run each) | 20 ms; 413 ms |
| Memory: idle; peak under 4 KiB and 1 MiB jobs; peak under 32 MiB requests at depth 4 | 12; 23; 80 MiB |

No function of the agent's own took more than about 1%, so none was tuned.

A send buffer of 1 MiB for clients' sockets, meant to spare long reads some turns, was tried in three
alternating runs: 1 MiB reads took 702 to 1,004 µs of the agent's CPU with it, and 721 to 1,063 µs
without. That is within the noise, so it was not kept.
