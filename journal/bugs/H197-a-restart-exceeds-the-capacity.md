# H197: after many trims, a full node that restarts stores more than its `capacity`

## How it showed

A tester of disks had 12 clones make 66 small trims in each of 1,000 extents, on full nodes of 256 MiB. One node then restarted. It went from 240 to 285 MiB used, and its folder from 257 to 303 MiB. On 0.2.0 that was 352 MiB.
No data was wrong, and writes resumed once another volume was trimmed.

A rollback needs fewer trims. After 40,000, nodes of 512 MiB that were 87% full went back to 0.2.0. They were then 118% full, and stayed so after the next upgrade. A folder took 1,663 MiB.

## Cause

By reading: a start stretches the quota by `kept_slabs`, which grows with the index. Folding had stopped for want of room, and begins again.
Each page shrinks the index and so frees some of the stretch, which further pages take before `shrink` has taken it back. The pages stay.

## Fix

- A start no longer borrows room for an index's sake if the node can commit without it (`Ledger::can_go_on`). Otherwise the log's stock would take that room, even if no page did.
- An extent's first page takes no unit out of borrowed room.
- Each time that a node becomes full, or starts full, it turns the pages that hold only a few trims back into deltas (`unfold.rs`). That frees what 0.2.0 wrote during a rollback. What 0.2.0 takes while it runs can't be changed.

## Tests

These fail without the fix, all in the store's `trims.rs`: `a_full_node_keeps_to_its_capacity_when_it_restarts_after_many_trims`, which now counts all that the folder takes,
`pages_do_not_take_what_a_node_over_its_capacity_borrows_for_its_logs` and `a_full_node_frees_the_pages_that_hold_only_a_few_trims`.

## Cost

No format has changed. A node that becomes full, and has pages without data, walks its index once in the background and reads those.
A node that could not commit at all within its capacity ([H28](H28-trims-outgrow-the-leap.md)) still borrows room for its logs when it starts, and gives it back.

## What a tester of the fix found

Loads against a model passed on full nodes, with trims, snapshots, clones, restarts and rollbacks to 0.2.0. No room leaked.
