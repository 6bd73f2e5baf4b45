# H969: a rebuild is refused after a node has had fewer cores

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A node's `cores` was lowered. Its next restart was a power cut that also lost the catalog. `catalog rebuild` was refused with every node up, and advised expelling that node. It worked once the old number was back.

## Cause

The survey goes by the roster, and so waits for a shard that the node has dropped (`control/src/recovery/survey.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Go by the shards that the node has now.

## Test

The case [`rebuild_refused_after_fewer_cores`](../../crates/baton/tests/cases/rebuild_refused_after_fewer_cores.sh) is expected to fail.
