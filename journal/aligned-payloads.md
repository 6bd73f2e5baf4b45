# Large payloads: copied, or received into aligned memory

**Status:** current. A payload of 64 KiB or more is received into aligned memory, and the drive writes from there. rustls's copies have [since gone](the-wire.md).

## Problem

A 1 MiB write cost about 7 ms of CPU on the nodes and 2 on the host. A node copied it four times on its way in, and three times on each way out.

## Options

| Side | Commit |
| --- | --- |
| Payloads are copied into their messages, and later into the commit's buffer | 6c9a233 |
| Large ones travel in frames of their own, are encrypted from where they lie, and arrive in aligned memory. That leaves two copies each way | e3fef24 |

Smaller payloads are copied on both sides. They go into the log behind a header, so one buffer for the commit is one write, and a buffer for each would be many.

These are the same runs as for [one io_uring](one-ring.md): in memory, in turns, shortened, and on a busy machine whose tails mean little.

| | Copied | Aligned |
| --- | --- | --- |
| `large-writes.toml`, 700 MiB/s: nodes' CPU, s | 47.0, 44.2, 46.3 | 47.2, 43.6, 47.1 |
| Hosts' CPU, s | 16.5, 15.4, 15.8 | 15.7, 14.8, 15.2 |
| IOPS for each busy core | 470, 499, 481 | 473, 508, 480 |
| Write p99, ms | 33, 22, 26 | 334, 30, 30 |
| The drain: IOPS for each busy core | 2,285, 2,458, 2,413 | 2,252, 2,372, 2,436 |
| Write p99, ms | 12.8, 11.4, 12.4 | 13.4, 11.9, 13.6 |
| `aged.toml`: IOPS for each busy core | 1,713, 1,750, 1,624 | 1,734, 1,674, 1,517 |
| Write p99, ms | 8.8, 11.4, 21.2 | 9.2, 8.5, 39.0 |

In one profile each of one volume's 1 MiB writes, on disk, copying fell from 11.5% of the nodes' CPU to 8.5%, and from 9.0% of the host's to 5.7%. A write took 4,951 and 4,710 µs on the nodes.

## Decision

Aligned, narrowly. Hosts used 4% less CPU on large requests in each pair. On the nodes, and for small requests, the runs can't tell the two apart.

The two copies that remain are rustls's. Only a record layer of our own would save them, and all copying together is now 8% of the profile of 1 MiB writes.

## What went wrong

- We expected far more. A copy of 256 KiB that is still in the core's cache is cheap beside encryption, checksums and the kernel's own copies.
- The aligned side had the worse p99 in most pairs, once by ten times. That machine's tails varied as much between runs of one build, but we have not repeated this on a quiet one.
