# H255: a node with a blank data folder forgets the drives that were added to it

This bug is open.

## How it showed

A tester of the store found it. After the disk on `data` was replaced, the node began a new pool, and rebuilt all that its intact drives held. Those were left untouched, and `status` did not name them.

## Cause

Only `drives.toml` in `data` names the drives that `drive add` has added.

## Options

The catalog could keep each node's drives, and a start with a blank folder ask for them before it makes a pool. That needs a new message, and was not tried.

## Tests

`a_node_with_a_blank_data_folder_finds_the_drives_that_were_added_to_it`.
