# H255: a node with a blank data folder forgot the drives that were added to it

## How it showed

A tester of the store found it. After the disk on `data` was replaced, the node began a new pool, and rebuilt all that its intact drives held. Those were left untouched, and `status` did not name them.

## Cause

Only `drives.toml` in `data` named the drives that `drive add` had added.

## Fix

The node keeps a second copy beside its key. A start without `drives.toml` takes from it the drives that open and are not blank.
If the key is lost too, the node must join again with empty disks, and needs no list.

The catalog could have kept the list instead. A start would then need a controller, and a new message.

## Tests

`a_node_with_a_blank_data_folder_finds_the_drives_that_were_added_to_it` was expected to fail.

## Cost

A small file in the credentials' folder, which earlier releases ignore. A drive that is not mounted at that first start is still left off the list, untouched.

## What a tester of the fix found

The data folder was lost beside a stale list that named another node's drive, a written-off drive that came back, a late mount and a replaced authority. Nothing was lost or served stale. Once, a flipped bit in `drives.toml` stopped a node's start, with a clear error.
