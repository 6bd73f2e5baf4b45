# W13: a salvage beside a living majority leaves two owners writing

**Status:** ended by [A salvage makes a new volume](../salvage-makes-a-new-volume.md). What follows is from when a salvage kept the id, and no fix was possible.

## How it showed

The outside check cut off two nodes together with a VM's host, salvaged the volume from the third, and attached it elsewhere. Both hosts had writes acknowledged.

## Why no fix is possible

Take nodes A, B and C, and a host H. In each of three runs, nothing passes between A, B and H on one side, and C and the controllers on the other.

1. C and the controllers are dead. A and B must serve H: they are a majority, and no I/O needs a controller.
2. A, B and H are dead. An operator salvages from C, and a new owner must be served. That is what a salvage is for.
3. All are alive, and the operator salvages.

A, B and H see the same in 3 as in 1, so they serve. C and the controllers see the same in 3 as in 2, so they serve too. Only something from outside can tell the runs apart.

| Option | Why not |
| --- | --- |
| A majority needs a lease from a controller, or from the third replica | It gives up run 1, and makes a promise rest on clocks. |
| A salvage needs an answer from the old host, or from a second replica | It gives up run 2. |
| A salvage needs those to be revoked | They would not hear of it. |
| **Someone switches them off, and says so** | Chosen. Baton has no way to do that itself. |

## What was done

If two of the volume's nodes are silent, and so is its host or a migration's destination, the plan names them in `may_run_on`, and says among its losses what may follow.
`baton volume salvage` then refuses without `--others-are-stopped`. So the flag is needed only where the danger is, and does not become a habit. A host that answers [is told](W42-a-host-was-not-told-of-a-salvage.md).

The plain call of the API goes on with `accept_data_loss` alone, since scripts rely on that. Without it, the refusal has the same warning.
[PROMISES.md](../../docs/PROMISES.md#what-a-salvage-gives-up) lists all that a salvage gives up.

## Tests

`two_that_outlive_a_salvage_serve_no_vm_that_is_cut_off_with_them` is expected to fail. `a_salvage_asks_for_more_if_the_old_host_and_a_majority_may_be_running_on` shows the refusal.

## Cost

A plan waits for up to half a second for such a host.

## Review

A tester found the flag asked for with two nodes and the host cut off, also after a failed detach and after a rebuild. Two cases got past it (W42). A host that reached the controller and the old replicas, but not the salvaged copy, was not told, and its later writes were acknowledged and lost. And after a rebuild from a copy that had missed the attachment, the plan knew of no host, and two owners wrote.
