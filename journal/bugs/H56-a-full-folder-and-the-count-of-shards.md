# H56: a node with a full data folder did not start if its count of shards had changed

## How it showed

Another program filled a node's file system, some time after `cores` had been lowered. After a crash, each start ended with "No space left on device".
A tester of [L51](L51-garbled-reads-cut-a-log.md)'s fix found it. That fix had caused it.

## Cause

The roster now counts the shards, and a start that could not save it failed. Before, only a change of drives had to be saved.

## Fix

If only the count has changed, the start goes on without saving it. It drops no retired shard that the saved count includes.

## Test

`a_node_whose_data_folder_is_full_starts_with_more_cores_and_with_fewer`, which fails without the fix. So did the tester's script, which passes with it.

## Cost

Until the roster is saved, at a later start or drive command, a shard that it does not count passes for new if its roots read as zeros, as before L51's fix. Retired shards stay until a start can save it.

## Review

A tester reran the first case, and then crashed a node 24 times with one to four cores at random, mostly with its folder full, and with its drive on that file system or another. It started each time, and what was read back with another node down was right.
