# W540: a call is confirmed with no witness, though every rack is up

**Open.** It is what [W280](W280-an-old-catalog-that-most-nodes-vouch-for.md)'s fix leaves.

## How it showed

A tester had each node's flush of its mark fail with EIO, and drained a node. The call got 200. Then the power failed, and three controllers and their etcd went back to just before the call.
They took that catalog for current, and showed the node as active, in both of two runs. Without the failing flushes it was always found out.

With that flush hanging on two of three nodes, each changing call took 3 s, and up to 5.9 s when several came together. Guests' writes did not wait. `status` named neither fault.

## Cause

`Witnesses::flush` gives up after 3 s, or once every node has failed, and only logs that. It is meant for a cluster in which only one rack is up.

## Fix

None was built. `status` should name the nodes that don't flush. A call could get 503 while two racks are up and have not flushed, unless it is one that recovery needs.

## Tests

None yet.
