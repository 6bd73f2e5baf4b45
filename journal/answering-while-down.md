# A node that can't start answers replicas in doubt

## Status

Current. It needs version 21.

## Problem

After a blackout every replica is [in doubt](bugs/L1-old-disks.md) until it has heard from the other two. A node that lacks a drive starts no shard before its [write-off](write-offs.md), and that needs all of its volumes whole elsewhere.
So one volume that was on two such nodes kept both down, and they held half of all volumes ([T202](bugs/T202-two-blank-drives-hold-half-of-all-volumes.md)).
Since [L460](bugs/L460-a-write-off-at-a-start-reads-no-copy.md) a write-off also waits for the other copies to be read, and even one blank drive would have held its node's volumes for that long.

## Options

None but the last was built.

| Option | Verdict |
| --- | --- |
| Start the shards that have their logs, and treat the drive as failing | It would end [H380](bugs/H380-one-volume-keeps-a-node-down.md) too. But a dozen drives have the logs of 32 shards, so nearly any loss takes some shard's index. Nothing then says which space on the other drives is that shard's, and nobody may allocate. |
| Write those shards off first | That needs their volumes whole elsewhere, and two nodes can still wait for each other. |
| Listen on the shards' ports, and answer there | Peers and hosts would take the node for alive and mute, where a refused connection costs them nothing. |
| A controller waives the doubts of volumes that pass the write-off's rule | The rule knows nothing of epochs and forgotten votes. It would be a second argument for the safety of a doubt. |
| **A controller carries the doubt's own questions and answers** | Chosen. The write-off needs a controller anyway. |

## Decision

The node has replayed its logs, and keeps a *transcript* of each shard. When a report says that volumes wait in doubt, its gateway fetches their open questions, has the node answer, and hands the answers back. It does that twice, since a doubt has two rounds.

| The shard's log | Its answer |
| --- | --- |
| Was read to its end | What the shard would say at its start |
| Is cut short, and every drive is in its place and reads | What it would say after the write-off: it has another disk, and has applied so much |
| May go on, on a drive that is away | None, as in [H27](bugs/H27-a-power-cut-that-kills-a-drive.md) |

**Why that is safe.** Each answer is one that the shard could have given just before it crashed, so the doubt's argument is unchanged. The question is fetched from the round that it belongs to, and an answer counts only while that question is open.
Two things that heartbeats do are made up for. The answer has the node's marks of the asker's disk, which may condemn it. And the node can't save a mark of the asker's run, so the catalog must have heard of that run.

The node also shows its marks of the catalog. Without those a rebooted controller would not use its catalog while two racks have such a node.

**If its log is the longest, the others take its last entries.** That is common: a target that outlasts its followers by a moment has logged a write that they lack, and after a reboot nothing shows that it was not acknowledged.
A voter whose own last entry is in that log adds what follows, and truncates nothing. Its log is then a beginning of the other's, so it wins only an election that such a log may. It acknowledges those entries to nobody, so no former target commits by them.

## What is left

A volume still waits for the write-off, or for `trust-disks`, if those entries change its members, or their data is on a drive that is away, or the other two logs both end in entries that the node's lacks.

## What went wrong

The simulator's node tries to start every 100 ms, and at first dropped its transcripts between tries.

## What a tester found

On real processes, two nodes acknowledged writes, one of their disks went back, and the other node started with a fault on one or all of its three drives.
Reads waited, and were then right, if those drives were away, failed their reads or garbled them, and if an empty one had no log.
Reads were stale if the log's drive was empty or read as zeros, as they were before this change. That is [the limit of two old disks](../docs/LIMITS.md#disks).

Five blackouts under load each emptied a drive. No answer was wrong, and none needed an operator. On a very busy machine the longest wait was 10.6 s from the nodes' start.

In ten more blackouts one node outlasted the others, and came back with a drive blank or away. Its peers took 16 entries from it, and no answer was wrong. With the drive away, some volumes waited for its return.
