# H250: a standby could not be promoted while most nodes' file systems were full

## How it showed

A tester of the store found it. Another program filled the data folders' file systems on two of three nodes. `standby promote` then said that no majority had saved it.

## Cause

A node saves a deposit by writing a new file, which needs a free block.

## Fix

The data folder has a file `ballast` of 2 MiB. A save that finds no room shortens it and tries again, and it grows back at a later save or start (`drives/ballast.rs`).
Deposits, the list of drives, the roster and the list of mounts are all saved that way.

## Tests

`deposits_are_saved_though_another_program_keeps_the_file_system_full`. The tester's case, which failed before, passes.

## Cost

2 MiB of each node's data folder. A program that takes every freed block uses the ballast up after about a hundred saves, and a folder that is full at the first start gets none.
The controller's message then still doesn't pass on the nodes' errors.

## What a tester of the fix found

Its case passes. Nothing more was tried.
