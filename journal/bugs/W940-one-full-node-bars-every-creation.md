# W940: one full node bars every creation

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

With one node of three full, no volume could be created or restored. With that node dead, both worked.

## Cause

Placement does without a node that is down, but not without one that is full (`plan/src/placement.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Treat a full node as down if its rack or zone has no node with room. The new volume counts as degraded.

## Test

The case [`no_creation_beside_a_full_node`](../../crates/baton/tests/cases/no_creation_beside_a_full_node.sh) is expected to fail.
