# H230: an agent whose data folder is read-only can't restart

## How it showed

The host's disk was remounted read-only, and the sockets were on another. The agent exited with 1, though its saved exports were whole. A tester of NBD clients found it.

## Cause

It opened both copies for writing before it read them. An error in reading either copy was fatal too.

## Fix

A start only reads them, and one whole copy will do. Each save opens its file. New exports are refused while saves fail.

## Tests

`an_agent_restarts_from_a_read_only_folder`, and `one_readable_copy_will_do` in `slots.rs`.

## Cost

None. Sockets still need a folder that can be written.

## What a tester of the fix found

Its case passes. Nothing more was tried.
