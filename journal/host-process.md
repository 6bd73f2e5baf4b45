# The host agent's process: one thread

**Status:** current.

## Problem

Hosts count toward IOPS per busy core, and 600 agents must fit on one machine.

A client that gives up on a stopped or full agent reconnects and writes on. If the agent then read what was left in the old socket, an old write would land on a newer one.

## Options

| To keep a closed connection's requests out | Cost |
| --- | --- |
| Ask the kernel about a hang-up at every read | A seventh call for each request |
| Ask whenever an attachment has two connections | The same, for any VM with two disks |
| **Ask only if the disk's latest request came by another connection** | Chosen. Nothing for a disk with one connection, and otherwise one call for each change of connection. |

If the connection is still open then, all that was taken from the others was sent before it closed. If no other has
been heard, a write from a connection that has just closed may still land, but before anything that came later.

A send buffer of 1 MiB for clients' sockets, meant to spare long reads some turns, was tried in three
alternating runs: 1 MiB reads took 702 to 1,004 µs of the agent's CPU with it, and 721 to 1,063 µs
without. That is within the noise, so it was not kept.

## Decision

One thread does NBD, the protocol and the network, with no hand-off for any request until it is [full of large ones](io-threads.md). Two more sleep: one does [all that touches a file](the-tail.md), and one serves metrics.

The NBD server is our own.
The protocol's two decoders are pure functions of bytes, in about 500 lines with their replies. That
lets the server stop reading a connection between any two requests, read a large write straight
into the buffer that is sent on, and be fuzzed. No NBD crate was tried.

A short read is taken to mean that the socket is empty. A client's socket is watched for room only
while it lacks some, or each reply that the client read would wake the agent. `strace` shows six
calls for a 4 KiB write at depth 1: two waits, two reads and two writes.

A socket's path has 107 bytes, and must stay the same across restarts. When the folder is too deep,
or has characters that a URI would escape, it is reached by a link in `/tmp/baton-sockets-UID`,
named by a hash of its path. An abstract socket would have no permissions.

With fio, in memory, on a machine with a load average of 60 to 100:

| | |
| --- | --- |
| Agent CPU for a 4 KiB request, at depth 128 to 256 in all | 6 to 14 µs |
| The same at depth 1, where each request is two wake-ups | 100 to 290 µs |
| Agent CPU for each MiB written | 1.0 to 1.5 ms |
| The kernel's share of the agent's CPU | 62 to 71%; of the rest, copies and AES-GCM lead |
| Slowest write when the target's node is killed; paused (one run each) | 20 ms; 413 ms |
| Memory: idle; peak under 4 KiB and 1 MiB jobs; peak under 32 MiB requests at depth 4 | 12; 23; 80 MiB |

## What went wrong

At first a hang-up was known only from the last wait. If the agent stalled after that, and the client closed one connection and wrote on another that was already open, the agent could read the
newer write first. That was found by reading, and then by a test.
