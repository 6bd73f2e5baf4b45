# T987: small writes starve beside large ones

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Bulk writers kept 96 MiB queued, which the drives cleared in 3 s. A VM with 32 writes of 4 KiB waited for over 10 s.

## Cause

Volumes get equal turns, and a turn is 8 KiB or one whole write (`core/src/flow/budget.rs`). So the small writer's queue takes 16 rounds.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Give turns equal bytes.

## Test

The case [`small_writes_starve_beside_large`](../../crates/baton/tests/cases/small_writes_starve_beside_large.py) is expected to fail.
