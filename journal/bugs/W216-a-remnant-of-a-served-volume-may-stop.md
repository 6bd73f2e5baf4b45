# W216: a remnant that was being read could stop, once its old volume had a majority again

A tester of membership found it. 0.2.0 has it too.

## How it showed

A volume was salvaged. The old volume's two other nodes returned while the new one still filled.
`node can-stop` and `node drain` then let the remnant's node stop, and reads of the new volume hung (D8, O1, B7).

## Cause

The fix of [H102](H102-a-salvage-blocks-drains.md) looked at remnants only for a volume that had no target, and was still placed on the node.

## Fix

Every remnant that the catalog or the node knows of is looked at, whatever has become of its volume. A clone that fills from the volume's running replicas holds nothing up.

## Tests

`salvage::a_remnant_that_is_read_holds_up_a_drain_though_the_old_volume_has_a_majority_again`.

## Cost

None.

## What a tester of the fix found

Its case passes. Nothing more was tried.
