# H2: shards can't commit once the logs' floors exceed the free slabs, or a node holds more than its `capacity`

## How it showed

After `cores` was raised on a node that had once been full, no shard made its first commit. So too after `capacity` was lowered, or split over a drive that had been added.
And one shard's growing index stopped the trims of the others.

The review that made the list found it.

## Cause

A shard could take a slab only if more were free than all the other shards lacked of their floors. Nothing kept that sum below the free slabs. Over its `capacity`, a drive had no free slab at all.

## Fix

Floors no longer stand between logs. They only keep direct writes and the cold log away. What a log needs in order to commit is a leap ([H1](H1-a-store-deadlocks-on-space.md)),
which may take any free slab, unless it would keep what a smaller shard needs.

At a start, and after a write-off, a node takes what it needs to commit and to write back, even beyond its `capacity`. It gives that back as it is trimmed.
If the devices themselves have too little, it does without the last of its *new* shards, and logs that. A drain is refused if it would leave too few whole slabs.

## Tests

In `starved_logs.rs`: the two `…given_more_cores…`, `on_a_file_system_that_another_has_filled_one_shards_trims_do_not_stop_anothers`,
`a_node_that_holds_more_than_its_capacity_starts_as_a_full_one_and_a_trim_relieves_it` and `a_full_node_runs_only_as_many_new_shards_as_it_has_slabs_for`.
On real processes: `nodes_that_were_once_full_and_are_half_empty_serve_on_with_more_cores` and `one_volumes_trims_do_not_stop_those_of_a_volume_on_another_shard`.

## Cost

`capacity` is no hard limit for a node that starts at or over it. A full node may run fewer shards than `cores`, until its next start.

## Review

A reviewer read the rationing, and ran the seeds of [H1](H1-a-store-deadlocks-on-space.md#review), some of which add cores or fill the file system. Nothing was found. `capacity` was not attacked at run time.
