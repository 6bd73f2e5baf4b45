# W944: status calls served volumes held

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A node rebooted, and could not reach one of its peers. The other two served on. Yet `status` said that I/O was held, and offered `--accept-data-loss`.

## Cause

One replica's wait after a reboot is reported as its volume's (`control/src/members/tally.rs`, `control/src/nodes/doubts.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Call a volume held only if it has no target that serves.

## Test

The case [`status_calls_served_volumes_held`](../../crates/baton/tests/cases/status_calls_served_volumes_held.sh) is expected to fail.
