# H258: a node on a file system without `fallocate` never came up, and did not say why

## How it showed

A tester of the store found it. Nodes whose drives were folders on ext3 never came up.

## Cause

Every slab of a folder is taken with `fallocate`, and nothing told a lack of that from a failing drive.

## Fix

Opening a folder tries the call once. If it is not supported, the drive is refused with a message that names the cure.

## Tests

`a_node_says_so_if_its_file_system_cannot_reserve_room`, on ramfs, which lacks the call too.

## Cost

None.

## What a tester of the fix found

The refusal is clear, but leaves its files in the folder.
