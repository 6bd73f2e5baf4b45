# W216: a remnant that is being read may stop, once its old volume has a majority again

## Status

Open. No fix has been tried.

## How it showed

A tester of membership salvaged a volume. The old volume's two other nodes returned while the new one still filled.
`node can-stop` and `node drain` then let the remnant's node stop, and reads of the new volume hung (D8, O1, B7). 0.2.0 does that too.

## Cause

`check_spare_with` calls `check_remnants` only for a dormant volume, and replicas that still fill count as current. The fix of [H102](H102-a-salvage-blocks-drains.md) missed this case.

## Fix

Untried: check a node's remnants for every volume, dormant or not.

## Tests

`a_remnant_that_is_read_holds_up_a_drain_though_the_old_volume_has_a_majority_again`, in `salvage.rs`. It asks only `can-stop`, whose rule a drain shares.
