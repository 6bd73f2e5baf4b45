# K31: a restored controller makes an old disk sure of its roster

A tester of the fix of K23 found it.

## How it showed

A controller and a node were restored from one backup, and started before the others. `catalog rebuild --expel` then undid a revocation, with no flag or note (X5, N12).

## Cause

Any roster from a controller makes a node sure, even one from a catalog that is just as old (W5).

## Fix

A controller makes nodes sure only once its catalog is *proven*, in this run. That takes so many nodes accepting its roster that the rest, with one that is unsure, are no majority.
On three nodes it is all three, or two that are sure. A mere majority would not do: the old disk and a node that has been down since the backup are one.

## Tests

`a_controller_and_a_node_that_are_restored_together_let_no_rebuild_undo_a_revocation_unasked`, and `a_rebooted_node_and_one_that_was_away_do_not_prove_a_roster` in `plan`.

## Cost

A new field in `Save`, from version 20. Until its catalog is proven, a controller sends the roster to each node in reach four times a second.
On three nodes with one dead, `--expel` needs the flag if another has rebooted and the controller has restarted.

## What a tester of the fix found

The first case passes, also with a volume and with the nodes started first.
