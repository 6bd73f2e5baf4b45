# Connections: one non-blocking endpoint for each thread

**Status:** current, but for its certificates, which [keys](keys.md) replaces, and its records, which are now [sealed in place](the-wire.md).

## Problem

Every write crosses the network layer six times (host to target, to two replicas, and
back), and IOPS per busy core is one of the three figures that count. A shard may have 600 hosts,
nearly all idle, and 600 agents must fit on one machine.

## Options

These were reasoned at first, and not measured against each other.

| | For | Against |
| --- | --- | --- |
| tokio, a task for each connection | Least code | A wake-up and a channel between each socket and the shard; no place to set a turn's budgets |
| mio, in the shard's own loop | Sends gather until the end of a turn, then cost one write for each connection | Scheduling is ours to write |
| io_uring for sockets | Fewer system calls | Needs the mio path anyway where it is forbidden; a ring can keep a killed process's sockets open |

**Tried, and undecided.** Sending a turn's messages before its disk submission, and polling for
150 µs before sleeping. The machine was losing a quarter of its time to other guests, and two runs of
the unchanged code differed by half (4 KiB write at depth 1: p50 2.4 and 1.6 ms). Sending first showed
no gain (2.5 and 2.9 ms). Polling's one run had the lowest latencies (write 1.3 ms; read 179 µs,
against 522 and 305), and the most CPU for each read. Polling was [taken up later](wake-ups.md#spinning).

## Decision

We took mio. The caller owns the poll, so the disk and the NBD sockets wait in the same call.

**TLS.** rustls with `ring`, since aws-lc needs more than gcc to build. The price is no post-quantum
key exchange. We use the unbuffered API: the buffered one reads 4 KiB at a time into a buffer that
each connection keeps, while this one works in three buffers that a thread's connections share. It
still copies each record once more than it must. `dangerous_into_kernel_connection` would save
that, but then the record layer and key updates would be our own code, so we left it.

**Messages are queued, not their bytes.** Encoding waits until the socket has room. Until then a
payload is shared with the log and the other replica's queue, and a stopped peer costs little.

**Two shards, one connection.** Either may dial, as either may be the one that notices a loss. The
acceptor has the last word, and if two hellos cross, the lower shard's wins. That alone is not
enough: the loser's hello may be read after the winner is up, and would then replace it with a
connection that is already dead. So hellos are numbered, and an older one never replaces a newer.

**The monitoring port** is a thread and `httparse`. axum would bring a runtime to each of 600
agents, and `tiny_http` a pool of threads that has no upper bound.

**Profiles** (perf on the nodes, on a busy machine, so shares only). With 4 KiB requests the kernel
takes about 60%, led by waking and switching threads; encryption takes 1 to 5%, and all copying 2 to
6%. With 1 MiB writes, copying and encryption take about 14% each. So the extra copy in rustls stays.

## What went wrong

A test runs 500 interleavings of two shards that dial each other, and demands exactly one `Link::Up` at each end. Its first version passed with either rule removed, because it interleaved whole turns, in which
hellos never cross. It now interleaves polling, reading and flushing.
