# H15: finalising an upgrade cut off every member that could not write its label

## How it showed

A node whose `data` was full closed every connection once the upgrade was finalised. With two such nodes, their volumes served nothing. A drive that had just hung froze its whole node, and a controller with a full disk was cut off too.
Found by the review that made the list of bugs.

## Cause

A member wrote all of its labels, one after another and on the shard's own thread, before it took a message of the new version.

## Fix

Each label has a thread that tries until it is written. A rise waits 250 ms for the first, and then goes on without (`daemon/src/version.rs`). `baton.toml` is overwritten in place if no new file fits.
That is safe because each record of a store states its version, and a start now goes by those too: see [L29](L29-holes-in-the-versions.md).

## Tests

`finalising_stops_no_writes_on_nodes_whose_system_disks_are_full` and `finalising_cuts_off_neither_a_node_with_a_hung_drive…` in `upgrade.rs`, and `the_version_rises_while_a_label_hangs…` in `daemon`.
The review's own cases name versions 17 and 18. They pass with those numbers raised by one.

## Cost

A node's shards may stand still for 250 ms, once, if none of its labels can be written.

## Review

A tester reran the four first cases with a next build (full data folders, full system disks, a drive that has just hung, a controller's full disk). All pass.
