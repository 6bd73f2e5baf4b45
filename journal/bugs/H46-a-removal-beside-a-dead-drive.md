# H46: a removal never ended while the node ran beside its dead drive

## How it showed

A tester failed a node's only drive, and removed the node. Its replicas moved, and the command then waited for ever.

## Cause

A node that is up must list what it holds before it is removed, and a shard answers only after a flush.

## Fix

A shard that doesn't answer, and reports a flush of over 10 s, is judged by the catalog and by its report. It is still needed if it may have a copy that is set aside or from before a salvage,
or one that was left there of a volume which is not whole. `baton status` names those, as before.

## Tests

`a_node_that_runs_on_beside_its_only_drive_is_removed`.

## Cost

Nothing is erased from that drive, as with a node that is down.

## Review

A tester reran the case, which passes. By reading, the catalog's rows and the shard's report still hold up a removal for a copy that may be the last, and a rebuild restores those rows.
