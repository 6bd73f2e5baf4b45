# H974: a clone waits for revoked nodes

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A clone had not copied its source when that one's three nodes died and were revoked. A read of it then waited for ever, and should have got EIO.

## Cause

The clone still counts those nodes as sources that may return (`core/src/blocks/sources.rs`).

## Fix

An origin's shard counts as unreadable once the clone's node has known for 30 s that the roster shuts its node out. A read is refused when all three are, and no member has the block. No fill ends by that.

The wait is for a clone that has missed its source's moves. It may hear that the old nodes are removed before it hears where the source is now.

## What it cost

Such a read waits for 30 s before its EIO, and again after its node has restarted.

## Tests

The case [`clone_waits_for_expelled_origin`](../../crates/baton/tests/cases/clone_waits_for_expelled_origin.sh).
