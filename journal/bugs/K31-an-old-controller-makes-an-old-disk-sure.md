# K31: a restored controller makes an old disk sure of its roster

This bug is open. A tester of the fix of K23 found it.

## How it showed

A controller and a node were restored from one backup, and started before the others. `catalog rebuild --expel` then undid a revocation, with no flag or note (X5, N12).

## Cause

Any roster from a controller makes a node sure, even one from a catalog that is just as old (W5).

## Options

A node could be sure only of a roster that this run of the controller has had a majority save. That was not built, for want of time.

## Tests

`a_controller_and_a_node_that_are_restored_together_let_no_rebuild_undo_a_revocation_unasked`.
