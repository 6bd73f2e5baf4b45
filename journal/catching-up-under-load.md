# Catching up under load

**Status:** current. It changes repair's share in [the scheduler](scheduler.md).

## Problem

At nine tenths of three shards' capacity, one was stopped for 2 s. Half of the volumes were still degraded 16 s later. The other two were overloaded, and repair had a sixteenth of their paths.

## Options

In the simulator, one run each, and each with the rows above it:

| Change | Degraded after 16 s, of 90 |
| --- | --- |
| None | 32 |
| Repair gets a quarter | 33 |
| A patch leaves out what the log has brought since the gap | 1 to 6 |
| Missed writes get a half, and rebuilds a sixteenth again | 11 |
| The next patch need not wait until the last has been read | **0** |

A patch had every block that was written *after* its gap too, so the work grew as fast as the writes. With a share *s,* an absence of *t* then takes *t*(e^(1/*s*) − 1) to mend.
A patch also counted as 1 MiB until it had been read, which took a busy store a tenth of a second. So a path carried ten a second, whatever its share.

Taking a well follower back into the quorum once it was a second behind gained nothing (1 against 6), and was left out.

## Decision

- [The asker adds an empty gap](../crates/core/src/blocks/extent.rs) after the last entry that it has applied. Sources already leave out what lies between two gaps, so no format changes.
  It does so only if the extent has no damage, the volume no origin, and no snapshot has changed since the gap began. The store logs what it applies before the patch, so a crash keeps both or no patch.
- [A catch-up is sure of a half](../crates/core/src/flow/queue.rs) of what writes send on its path, while small requests fill the CPU. Each patch is charged what the last has cost.

## What went wrong

The share was the obvious cause, and alone it changed nothing.

**At first the half held on every path,** and so writes lost a third of a full link. `link-full` showed it, on real processes, where the link has room for 610 writes a second:

| Missed writes get | Writes a second | Repair, MiB/s |
| --- | --- | --- |
| A sixteenth (71a097d4) | 580, 579 | 0.2 |
| A half | 404, 484, 402 | 1.4 to 2.7 |
| **A half only while the CPU is short** | 578, 580, 587, 600 | |

So on a link or a drive that stays full, catching up still takes long.
