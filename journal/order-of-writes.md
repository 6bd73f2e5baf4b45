# The order of a disk's writes

**Status:** current. It ends T93, T94 and T96, and changes "one queue" in [host-agent.md](host-agent.md).

## Problem

No write passed another, so that one left by a client that has reconnected could not land on newer data. But two kinds can wait for long. A write to part of an unreachable block stalled its disk until a node returned (T93). A `NO_HOLE` zeroing is up to 4 GiB of writes (T96), which at a limit of 20 MiB/s is 205 s once the limit applies to it (T94).

## Options

By reasoning:

| Option | Verdict |
| --- | --- |
| Make zeros wait for the limit at the head of the queue | It ends T94, and makes T96 far worse. |
| Let any write pass any that it doesn't overlap | Each run of sector writes would cost a search of the queue. On a full volume, writes would pass a trim's edge and get it refused. |
| Cut every queued zeroing into pieces at once | A fragmented GiB is 30,000 pieces, and a disk may have thousands of zeroings queued. |
| **Pass only zeroings, and partial writes once a read has waited for a second** | Other writes go as before. |

## Decision

Only writes that overlap need their order, and they keep it. A waiting write keeps its place in the one queue, so later ones can't starve it.

A zeroing keeps one place, which shrinks as its pieces go. Those that a later write overlaps go first (H217). One long and one short zeroing are under way at a time, and take turns with the queue. Their edges are ordinary partial writes.

A write of a whole block doesn't wait for an overdue read of it. The partial writes before it would leave no trace, so they are never sent. They end when it does, with its result.

Zeros have a bucket of their own within the limit, which runs at half of the rate while other requests wait. With one bucket, whichever kind looked first would starve the other.

## What went wrong

Letting writes pass was not enough. The waiting ones also counted against the disk's credit, so the agent would have stopped reading its client.
