# H620: a full node stays behind with clones that free their base only together

## Status

Open. It loses no data. It was listed with [H372](H372-an-exhausted-store-frees-nothing-in-place.md).

## How it showed

By reading, and in [a model](../reserve-then-rejoin.md). A full node misses the writes by which all of its clones of one image replace the same part of it. All would fit, and it stays behind.

## Cause

A replica on a full node takes a write only if that frees as much, or the replica has freed as much already. A base frees nothing until its last clone has replaced the extent.

## Fix

None was built. The shard would have to add up what each clone's target says that it has replaced, extent by extent, and lend the first clone the room until the last has caught up.

## Tests

`full_replicas_take_the_missed_writes_that_together_let_their_base_go` is expected to fail.
