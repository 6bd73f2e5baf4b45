# An agent lends its connections to I/O threads

## Status

Current. It amends [the host's process](host-process.md).

## Problem

An agent's one thread was full at 800 MiB/s of writes, or 1,100 of reads, while the nodes had cores to spare. By the costs of each pass over the data, TLS and TCP are three fifths of that, and NBD and checksums the rest.

## Options

| Option | For | Against |
| --- | --- | --- |
| Several whole agents in one process, each with its own VMs | It also spreads small requests: four agents gave 1.2 to 1.4 times | A shard knows a host by one connection, so it needs a new version. Holds, handovers, libvirt and metrics would each have to be split and joined. One VM gains nothing |
| Write all of a turn's connections side by side, and wait for them | No state outlives a turn | A turn completes only one or two large requests, since a client's socket holds 208 KiB. By reasoning it gives 1.5 times |
| **Lend a connection to another thread, and go on** | The protocol stays on one thread, and no message changes | It spreads no small request |

Only the last was built. One agent and three nodes of four shards, in memory, on 32 quiet cores, with fio for 2 or 3 s. Four threads ran twice, and the others once.

| MiB/s, in requests of 1 MiB at depth 8 | 0.3.0 | Four threads | Eight |
| --- | --- | --- | --- |
| Eight disks: the first fill | 808 | 1,454, 1,397 | 1,427 |
| Writes | 789 | 1,584, 1,625 | 1,490 |
| Reads | 1,083 | 2,235, 2,251 | 1,867 |
| The agent's cores, in those writes | 0.9 | 2.3, 2.2 | 2.2 |
| Reads of 64 KiB at depth 16 | 1,115 | 1,643, 2,050 | 1,438 |
| One disk: writes | 485 | 469, 532 | 459 |
| Reads | 1,011 | 940, 1,035 | 978 |

## Decision

While moving large payloads takes two fifths of the time, a connection that has some goes to one of up to four threads. That writes what is waiting, reads up to 1 MiB, and gives it back.
Messages and events for it gather meanwhile. No thread is started until then, so a host with small requests has none.

## What went wrong

One disk gains nothing, since its target's shard is the limit. Its reads take twice the agent's CPU for that.

## What a tester found

Four disks of one host streamed 10 GB of verified writes, on two of these threads. Nodes were killed, paused and cut off, and the agent was handed over and kept short of descriptors. No request failed, and none took over 0.3 s. A renewal of keys was not tried.
