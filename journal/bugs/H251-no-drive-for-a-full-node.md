# H251: a node whose file system was full could not be given a drive

## How it showed

A tester of the store found it. `node drive add`, which `status` advised, failed with "drives.toml can't be saved: No space left on device".

## Cause

That of [H250](H250-no-promotion-on-full-file-systems.md).

## Fix

H250's ballast.

## Tests

`a_node_whose_file_system_is_full_takes_a_drive_and_remembers_it`.

## Cost

See H250.

## What a tester of the fix found

Its case passes. Nothing more was tried.
