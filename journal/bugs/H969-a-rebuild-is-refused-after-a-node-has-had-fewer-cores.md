# H969: a rebuild is refused after a node has had fewer cores

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A node's `cores` was lowered. Its next restart was a power cut that also lost the catalog. `catalog rebuild` was refused with every node up, and advised expelling that node. It worked once the old number was back.

## Cause

The survey goes by the roster, and so waits for a shard that the node has dropped (`control/src/recovery/survey.rs`).

## Fix

A node that has a silent shard is asked how many it runs, by a command that every release knows. A shard beyond that number holds nothing, since a node drops one only once it is empty.
Its members do not count as given up, so no volume is ended on that word.

## What it cost

One more question to such a node.

## Tests

`a_rebuild_waits_for_a_silent_shard_only_if_its_node_still_has_it`, and the case [`rebuild_refused_after_fewer_cores`](../../crates/baton/tests/cases/rebuild_refused_after_fewer_cores.sh).
