# T983: failovers return targets to nodes that they left

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A node was sick for 5 s, and later another was killed. Targets went back to nodes that they had left: up to 155 at full size. A sick node's all landed on one follower, and volumes stayed degraded.

## Cause

An election's ranks take no account of who has been the target (`core/src/replication/election.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Rank by the chooser of T982. It only prefers: a failover must never wait for a better node.

## Test

The case [`return_by_failover`](../../crates/baton/tests/cases/return_by_failover.sh) is expected to fail.
