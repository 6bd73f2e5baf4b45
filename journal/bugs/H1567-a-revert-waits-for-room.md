# H1567: a revert's filling waits for room

## Status

Open. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a costly cure, which has not been built.

## Who found it

An independent reader of the promises, among what the guides admitted.

## How it showed

By reading. The guide to snapshots admits it.

## Cause

A revert to an older snapshot copies the changed blocks. Its room is checked when it is accepted, but guests' writes come before any copy.

## Fix

None was built. To keep the room for the filling would give guests ENOSPC for the sake of a copy that none of them waits for. Reads are right meanwhile, since the snapshot is kept.

## Tests

`a_revert_ends_on_full_nodes_though_the_volume_has_a_later_snapshot` is expected to fail.
