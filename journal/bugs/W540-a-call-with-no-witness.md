# W540: a call is confirmed with no witness, though every rack is up

**Fixed.** It is what [W280](W280-an-old-catalog-that-most-nodes-vouch-for.md)'s fix left.

## How it showed

A tester had each node's flush of its mark fail with EIO, and drained a node. The call got 200. Then the power failed, and three controllers and their etcd went back to just before the call.
They took that catalog for current, and showed the node as active, in both of two runs. Without the failing flushes it was always found out.

With that flush hanging on two of three nodes, each changing call took 3 s, and up to 5.9 s when several came together. Guests' writes did not wait. `status` named neither fault.

## Cause

`Witnesses::flush` gives up after 3 s, or once every node has failed, and only logs that. It is meant for a cluster in which only one rack is up.

## Fix

While nodes of two racks are up, a call that two racks have not witnessed gets 503, after up to 10 s. The answer and `status` name the nodes. The change is made all the same, and a repeat confirms it.

No call is exempt. A revocation takes effect though it gets 503, and with fewer than two racks up nothing is refused. Upkeep's moves wait 3 s and go on, since a log contradicts a catalog that lacks one.

The test showed a second way. A repeat at another controller has nothing to commit, so that controller's last flush passed for its witness. A call that commits nothing now makes an empty commit first.

## Tests

`no_controller_confirms_a_call_that_two_racks_are_up_to_witness_and_do_not`.

## What a tester found

A rack counts as up only if the controller hears from it. One that was cut off from all three running nodes answered `undrain` and an invitation with 200 at once, and so with no witness.
The guides now say so. The remedy is the one that they already gave: rebuild with `--force` after restoring a controller's machine.
