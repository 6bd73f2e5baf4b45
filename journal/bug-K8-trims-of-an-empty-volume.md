# K8: snapshots and trims of an empty volume fill its nodes and their memory

## How it showed

An empty volume of 16 GiB, with 65 snapshots and a whole trim after each, took 784 MiB of each node's memory. The nodes then said "full", with 6 MiB used.

## Cause

After each snapshot, a trim made a row for every extent that had ever been written, and a trim of part of one made a delta for each block. Trims need no room, so nothing bounded that.

## Fix

A trim leaves no record of a block that is zeros already, unless the extent has a gap that may hide a write to it. So each row or delta that a trim adds hides data that a write has paid for.

Replicas can now have different versions for the same zeros. That matters to one that loses a page, and has a later gap too: the trim that it had recorded may be gone from its source,
replaced by one between the two gaps. So a patch now also has the zeros between gaps. The wider model found wrong answers without that, in 4 seeds of 900.

A tenant who *writes* and trims every extent after each snapshot still makes rows with no data. They count against the node's room, and can no longer stop it from committing ([H1](bug-H1-a-store-deadlocks-on-space.md)).

## Tests

`snapshots_and_trims_of_an_empty_volume_do_not_fill_its_node`, `trims_of_blocks_that_are_zeros_add_nothing_to_the_index`, `a_lost_page_brings_back_no_data_that_was_trimmed_twice`,
and on real processes `snapshots_and_trims_of_an_empty_volume_take_no_room_from_others`.

## Cost

A trim looks at each layer of each extent that it covers.

## Review

A reviewer found no wrong byte: by reading, and in 1,600 new seeds of `three_replicas.rs`, of which 1,200 had three times the trims and the rot. The test of the lost page fails without the change to patches.

It widens W21: `since` no longer marks a block that was trimmed while it was zeros. Backups are right all the same.
And a trim still makes a row for each extent with a gap, which can stop a full replica: [H28](bug-H28-trims-outgrow-the-leap.md).
