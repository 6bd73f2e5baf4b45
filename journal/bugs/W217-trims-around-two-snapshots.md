# W217: clones that trim around two snapshots fill nodes that have room

## Status

Open. No fix has been tried.

## How it showed

A tester of disks had ten clones of one image trim in each of 1,000 extents, three times, with a snapshot between each time and the next. They wrote nothing.
Nodes of 512 MiB went from 24% to 122% used, and every volume got ENOSPC (C11, C16, O10). On 0.2.0 they went to 244%.

Deleting the older snapshots cures it. But `status` advises to delete or trim volumes, and `snapshot list` says that each snapshot holds 0 B.

## Cause

This is what is left of [W119](W119-trims-wedge-full-nodes.md). `Map::buried_rows` spares two rows of each extent, and `charged_units` counts 64 KiB for each further one, even a blank one. The second snapshot makes the third row.
A plain volume's data pays for such rows. Clones share their data, and so multiply only the rows.

## Fix

Untried: charge a row with neither data nor a page about what it takes, without reopening [K17](K17-rows-without-data.md).

## Tests

`clones_that_trim_around_two_snapshots_do_not_fill_a_node_that_has_no_data`, in the store's `trims.rs`.
