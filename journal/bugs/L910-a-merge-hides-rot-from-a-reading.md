# L910: a merge hid rot from the reading before a write-off

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A snapshot was deleted while two copies were read through, before a revocation or an automatic write-off. Blocks that had rotted in both went unread, and the last good copy was given up.

## Cause

The reading went from the lowest layer to the highest, and a merge moves rows down, behind its cursor. The weekly scrub had the same order.
By reading there was a second way: a merge forgot which blocks of its two rows a drive had failed to read, so a copy that had been found wanting passed for whole again.

## Fix

Both walks go from the highest layer down (`scrub/order.rs`), so a merge can only move a block ahead of them. Neither checks a row while a check of one above it is under way. A merge carries its rows' unreadable copies with it.

## What it cost

A reading pauses for one row between layers. The scrub's saved place is read in the new order, so the round in which a node is upgraded or rolled back may leave out some layers of one volume on each shard.

## Tests

The three of `snapshots/rereads.rs`, which all fail without the fix. `merge_behind_a_sweep` now runs with no scrub, which had begun to find what its planted bug hides.
The store's model (`everything/rot.rs`) and the simulator (`scenarios/rereads.rs`) each catch the planted `WalkGoesUpTheLayers`.
