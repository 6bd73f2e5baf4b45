# W942: a repeated finalise goes too far

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

On a cluster from 0.2.0 with a dead node, `upgrade finalise --without` was refused, since another node had yet to start. Its repeat went to version 21, not 20, so 0.3.0 could never be put back.

## Cause

The refused call still lets the cluster go on to version 20 once that node starts. The repeat then finds no wait to end, and asks for the newest version (`baton/src/upgrade.rs`, `control/src/waiting.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A refused call leaves nothing behind.

## Test

The case [`repeated_finalise_ends_rollback`](../../crates/baton/tests/cases/repeated_finalise_ends_rollback.sh) is expected to fail.
