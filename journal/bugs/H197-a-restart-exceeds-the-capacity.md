# H197: after many trims, a full node that restarts stores more than its `capacity`

## Status

Open. No fix has been tried.

## How it showed

A tester of disks had 12 clones make 66 small trims in each of 1,000 extents, on full nodes of 256 MiB. One node then restarted. It went from 240 to 285 MiB used, and its folder from 257 to 303 MiB. On 0.2.0 that was 352 MiB.
No data was wrong, and writes resumed once another volume was trimmed.

A rollback needs fewer trims. After 40,000, nodes of 512 MiB that were 87% full went back to 0.2.0. They were then 118% full, and stayed so after the next upgrade. A folder took 1,663 MiB.

## Cause

By reading: a start stretches the quota by `kept_slabs`, which grows with the index. Folding had stopped for want of room, and begins again.
Each page shrinks the index and so frees some of the stretch, which further pages take before `shrink` has taken it back. The pages stay.

## Fix

Untried: give no new unit to a page while the node is at its capacity, unless a drain asks for it.

## Tests

`a_full_node_keeps_to_its_capacity_when_it_restarts_after_many_trims`, in the store's `trims.rs`.
