# W217: clones that trim around two snapshots fill nodes that have room

## How it showed

A tester of disks had ten clones of one image trim in each of 1,000 extents, three times, with a snapshot between each time and the next. They wrote nothing.
Nodes of 512 MiB went from 24% to 122% used, and every volume got ENOSPC (C11, C16, O10). On 0.2.0 they went to 244%.

Deleting the older snapshots cures it. But `status` advises to delete or trim volumes, and `snapshot list` says that each snapshot holds 0 B.

## Cause

This is what is left of [W119](W119-trims-wedge-full-nodes.md). `Map::buried_rows` spares two rows of each extent, and `charged_units` counts 64 KiB for each further one, even a blank one. The second snapshot makes the third row.
A plain volume's data pays for such rows. Clones share their data, and so multiply only the rows.

## Fix

Each block that a volume stores or inherits pays for one row (`Volume::charged_rows`). A trim makes a row only to hide such a block, so trims alone are not charged, however many snapshots lie between them.
A plain volume had the same bug from its seventeenth snapshot on, and has the same fix. [What trims cost](../what-trims-cost.md) has the options.

A node whose maps are so large that it keeps extra room for their checkpoints now counts that room as used. Before, it could refuse writes and say that it was 67% full.

## Tests

These fail without the fix, all in the store's `trims.rs`: `clones_that_trim_around_two_snapshots_do_not_fill_a_node_that_has_no_data`, `clones_that_trim_between_many_snapshots_leave_a_node_empty`,
`a_volume_that_trims_between_many_snapshots_leaves_a_node_no_fuller` and `a_node_that_its_maps_have_filled_says_that_it_is_full`. The tester's case stays at 24%. K17's test passes unchanged.

## Cost

No format has changed. Rows may take more memory before a node counts as full: about 8 KB for each MiB that a volume stores or inherits, if that MiB is changed after each of 128 snapshots.

## What a tester of the fix found

Loads against a model passed on full nodes, with trims, snapshots, clones, restarts and rollbacks to 0.2.0. No room leaked.
