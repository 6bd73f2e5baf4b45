# H100: no controller can rebuild the catalog between upgrading the nodes and finalising

## Status

Fixed.

## How it showed

A tester of the operator's tools upgraded every member from 0.1.0, and lost the catalog. The new controller said to rebuild through one of 0.1.0, and that one failed too.

## Cause

That release asks each node which volumes have been salvaged. 0.2.0 had dropped the answer. The test of this procedure had left the nodes on 0.1.0.

## Fix

A node again notes salvages in its directory, and answers, as 0.1.0 did. The file had kept the field, so no format changes.

A node that runs 0.2.0 still doesn't answer, and notes nothing: a controller tells it again once it has been upgraded.
`Shun` is still refused. Only a salvage by 0.1.0 sends it, and that goes on after any answer.

## Tests

`a_catalog_that_is_lost_once_the_nodes_are_upgraded_is_rebuilt_before_finalising`, which failed without the fix, and `each_volumes_latest_salvage_outlasts_a_restart`.

## What a tester of the fix found

A rebuild through a real controller of 0.1.0 kept snapshots, a clone, deletions, a revocation, a migration and a salvage.
