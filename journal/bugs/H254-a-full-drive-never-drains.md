# H254: a drive on a full file system stayed `draining` with nothing on it

## How it showed

A tester of the store found it. A folder's file system was full, and the node restarted with more `cores`. That drive's drain never ended, nor did any other of the node's.

## Cause

The new shard's root needed a block there. No drive counted as drained until every drive had every shard's latest root, even the one that was leaving.

## Fix

A draining drive that has failed to take the latest root holds up nothing, once that root counts without it and all that stay have it.

Allocating each folder's whole header was tried too. It costs 4 MiB a drive, which broke the bound on what an empty store takes.

## Tests

`a_drive_on_a_full_file_system_drains_after_a_start_with_more_cores` and `an_empty_drive_that_takes_no_root_is_drained_once_the_others_have_it`.

## Cost

A drive that stays and lacks a root still holds up the others' drains, until it has room or is drained itself.

## What a tester of the fix found

Its case passes. Nothing more was tried.
