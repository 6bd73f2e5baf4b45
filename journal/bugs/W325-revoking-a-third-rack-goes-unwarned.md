# W325: revoking a third rack's last node went unwarned

## How it showed

A tester of upgrades revoked the only node of a third rack. Every volume moved into two racks, and `status` did not warn of that (O10). `capacity` said `no other node` of a loss that was then rebuilt (D11). 0.2.0 has it too.

## Cause

The planner takes a revoked node to be leaving. The warning and the report went by its mode alone.

## Fix

Both ask `Roster::is_staying`. So does the check of a removal, for which a revoked node could stand for its rack.

## Tests

`revoking_a_third_racks_last_node_is_warned_of` and `a_rack_whose_nodes_are_all_leaving_keeps_no_replicas_apart`.

## Cost

None.

## What a tester of the fix found

Only the first case was run again. It passes.
