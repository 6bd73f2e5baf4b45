# T1504: a short log on late drives keeps writes waiting for 13 s

## Status

Open. There was no time to try a fix. It is the rest of [T985](T985-a-target-starves-behind-its-nodes-followers.md).

## Who found it

An independent tester.

## How it showed

Every drive took 150 ms for each operation, with bandwidth to spare, and 40 disks kept four large writes in flight. Nodes of 1 GiB served 3.5 MiB/s, and writes waited for 13 s. Nodes of 4 GiB served 17 MiB/s, with waits of 3.8 s. 0.4.0 waited for 36 s.

## Cause

Not traced. A log's length follows its node's spare room (`store/src/engine/limits.rs`). A short one is probably freed a slab at a time, each after several of write-back's round trips to the drive.

## Fix

None was tried.

## Tests

`a_log_that_is_short_keeps_p4_on_drives_that_are_late` is marked. It waits for 14 s.
