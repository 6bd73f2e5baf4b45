# T990: a reboot needs both peers at once

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A rebooted node was in touch with one peer for 5 s, and then only with the other. It had heard from both, yet I/O waited.

## Cause

It asks in two rounds, and the second needs both peers again (`core/src/replication/doubt.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

That round may be needed for safety. Ask the model before changing it.

## Test

The case [`reboot_needs_both_peers_at_once`](../../crates/baton/tests/cases/reboot_needs_both_peers_at_once.py) is expected to fail.
