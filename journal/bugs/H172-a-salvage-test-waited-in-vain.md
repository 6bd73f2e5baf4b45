# H172: a test of salvage once waited in vain for a full node's copy

A developer saw it once, on a busy machine.

## How it showed

`what_a_full_nodes_copy_of_a_reverted_volume_lacks_gets_eio_after_a_salvage` failed with "waited in vain until n1 lacked that write".

## Cause

The test was wrong in two ways. Each gives that message.

- It counted on writes to fill n1. A replica that falls behind catches up only while it has ample room, and it is sent new writes until it is about 94% full.
  With n1 paused during the ballast, it ended at 92%, and the test failed.
- It waited for n1 to have the log's last entry. A full replica is told of a snapshot, but need not be of the entries after that. In 1 of 12 runs n1 lacked the write, and stayed one entry behind.

## Fix

The test waits until n1 has a smaller ballast, and restarts it with a capacity that leaves it 95% full. It then waits until n1 has gone past the write, and lacks it. The mark is gone.
