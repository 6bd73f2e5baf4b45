# T33: a storm of resends, and writes dropped in silence

**Status:** fixed.

## Problem

A follower whose store refused writes dropped them, and asked for them again after its next flush, room or not. In a collapse nodes received 8 to 10 times the guests' bytes, where 3 is normal.

A target without room did the opposite. It dropped a write and said nothing, so the host waited for its timer of a second.

## Options

| For the follower | |
| --- | --- |
| Ask once, when the store takes writes again | Every volume is then sent its whole backlog at once, and a store that is short of slabs takes one write of each |
| **Keep the entries in memory, unacknowledged** | They hold their sender's credit, so the path slows down by itself |

| For the target | |
| --- | --- |
| Turn the write away at once | The host resends its data for up to 3 s |
| Keep the write | A full node's volumes would take the memory that reads need |
| **Keep only its sender** | |

## Decision

A follower [keeps](../../crates/core/src/replication/intake.rs) up to 32 MiB for each shard, and its volumes take turns at the store. Only what exceeds that is asked for again, once the rest is in.
A target calls for a dropped write at the first heartbeat at which it can take or refuse it, or as it hands over. In one run of a write-off that leaves a node full, on a busy machine, the longest stall fell from 1,164 to 331 ms.

## What went wrong

The old code took a finished flush for room. That holds when memory is short, and not when write-back is behind.
