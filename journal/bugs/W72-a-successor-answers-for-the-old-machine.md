# W72: a salvage gave no warning of two owners, once a machine had been replaced

## How it showed

A tester cut off two nodes and the host together, gave one's name to a new machine, and salvaged. The command did not ask for `--others-are-stopped`, and both owners then wrote, as in [W13](W13-a-salvage-beside-a-living-majority.md).

## Cause

The new machine answered for the name, so the old one did not count as silent.

## Fix

A placed node that answers with no copy counts as one that may be running on. So does a host whose name has had another key.

## Tests

Both tests named `a_salvage_does_not_take_a_…_successor_for_the_machine_that_may_be_running_on` failed without the fix.

## Cost

The flag is asked for more often: for a node whose disk was emptied, and for a host that has ever joined again.

## Review

A tester reran both cases, which pass. The warning also stayed after a refused detachment, after revocations and after an incomplete rebuild. It is missing if the replaced node is one that the volume is moving from (W77).
