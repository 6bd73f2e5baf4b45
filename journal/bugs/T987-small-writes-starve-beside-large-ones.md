# T987: small writes starve beside large ones

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Bulk writers kept 96 MiB queued, which the drives cleared in 3 s. A VM with 32 writes of 4 KiB waited for over 10 s.

## Cause

Volumes got equal turns, and a turn was 8 KiB or one whole write. So the small writer's queue took 16 rounds.

## Fix

Small writes share an eighth of each round as extra turns. Equal bytes, which were proposed, starve a deep queue of large writes. See [sharing a shard](../sharing-a-shard.md).

## What it cost

A round of large writes is up to an eighth longer. Writes of 32 KiB or more gain nothing ([T1210](T1210-a-deep-queue-of-large-writes-starves.md)).

## Tests

The scenario `a_deep_queue_of_small_writes_keeps_up_with_bulk_writers`, and the case [`small_writes_starve_beside_large`](../../crates/baton/tests/cases/small_writes_starve_beside_large.py).
