# W330: at version 19 the capacity report expected waits that never came

## How it showed

A tester of upgrades saw `capacity` say that room was short for a loss, which was then rebuilt in full (D11).

## Cause

Version 19's reports don't tell which clones share a base. The fix of [H99](H99-clones-are-not-rebuilt.md) asked the shards only once a volume waited.

## Fix

Before the report says that room is short in a cluster with clones, it asks the shards too.

## Tests

`upgrade::room::clones_are_rebuilt_on_half_empty_nodes_before_finalising` now checks the report first.

## Cost

Until version 20 is finalised, each such report lists every replica.

## What a tester of the fix found

At version 19 with clones, on old and on new nodes, `capacity` said `repairable`, and the rebuild ended.
