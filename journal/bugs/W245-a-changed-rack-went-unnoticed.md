# W245: a node moved into another's rack, and health stayed `ok`

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

With three racks, a replacement machine joined in the rack of another node. One rack then acknowledged writes alone, and `status` had no problem (O10, C2).

## Cause

Only a removal was warned of, by the nodes' present racks. A join overwrites its node's.

## Fix

A volume's placement records its racks. `status` compares them with the nodes' present racks, for the first 50 volumes. With no third rack left, every older volume shows it.
With a spare rack the sample may miss it, but the volumes then spread out by themselves.

## Tests

`failure_domains::status_tells_of_a_node_that_has_moved_into_the_rack_of_another`.

## Cost

`status` reads one more page of the catalog.

## What a tester of the fix found

The warning also shows after `rack` is edited, and outlasts a rebuild.
