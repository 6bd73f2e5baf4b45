# L62: a replica that missed 32,768 elections could drop a write

## Status

Current. It completes [L13](L13-forgotten-epochs.md).

## Problem

A volume's state lists each epoch's first entry, up to 32,768 of them. A returning replica needs that list for two things: to tell which of its unapplied entries were committed,
and to show that it has not diverged. Beyond the limit it dropped those entries, and passed for sound. That was found by reading.

## Options

- **Keep the oldest epochs and drop the middle.** That serves the first replica to leave, but not one that leaves later. It also changes what a record does, which version 18 can't follow.
- **Log how far each member has acknowledged.** A target can count an acknowledgement and die before it has logged that, so every commit would wait for it.
- **Treat a replica that can't be checked as one that has diverged.** Its copy is set aside with its entries, and it is rebuilt as a new member. No format changes.

## Decision

The last: `State::has_outrun`. The price is that this replica can't make a majority until it is rebuilt. If a second is down by then, the volume waits for that one, or for a salvage from the copy that was kept.

## What went wrong

The first test played all 32,768 elections, and took 347 s. It now lowers the limit to 64.
The story also failed twice by faults of its own. It had not told the judge that this replica is rightly lost, as the other stories of diverged replicas do.
And it let the replica return while the target still had the whole log, from which it rightly caught up.
