# Handing I/O to the kernel

**Status:** current.

## Problem

io_uring gives a worker thread whatever a file system can't start without waiting. On tmpfs that is everything; on a block device it should be next to nothing.
In a quarter of the drain, in memory, the workers had 14.5% of the nodes' CPU, and waking them 6.3% more. The writes themselves were 3.9%, which is the roofline.
The rest was one idle CPU waking another, and being woken back.

## Options

Two builds ran at once, with each shard pinned, at 0.7 of that load. The figures are the nodes' CPU seconds.

| Option | Against workers on any CPU | Verdict |
| --- | --- | --- |
| **Workers keep to the CPUs of the thread that submits** | 8.25 against 8.70, and 8.23 against 9.04; write p50 3% lower | Chosen. It gains nothing where shards are not pinned |
| No worker: with `O_NONBLOCK` the kernel does the write on the caller's thread | 7.01 against 8.45 | A bound only. A file system that ignores the flag would hang the shard with its drive |
| Registered files and buffers | Not built: looking up the file is 0.07% of the profile, and tmpfs pins no pages | |
| `SINGLE_ISSUER` and `DEFER_TASKRUN` | Not built: all task work is 0.8%, and several threads drive one ring by turns | |
| Fewer submissions | Not built: a turn already makes one call for each drive, which costs 0.9% besides the wake-up | |

## Decision

Each thread sets its workers' affinity at its first submission to a ring. The store's own threads take the process's priority, and not the shard's.
They call `fallocate` for 256 KiB at a time, and yield in between for the first 10 ms. We could not measure a gain from that by itself.

A read or write that the ring answers with EAGAIN, EINTR, ECANCELED or a partial transfer is done again, whole, by a thread. Each used to count as the drive's failure.

## What went wrong

Runs in turns showed nothing: nearly the same build took 306 and 408 µs a request. Only runs side by side could tell 5%.
One pair in turns, at three times the load, had a write p50 of 1.07 ms with near workers and 0.83 without. That is within the noise, but a busy shard does make its worker wait, so check it at the peak.
