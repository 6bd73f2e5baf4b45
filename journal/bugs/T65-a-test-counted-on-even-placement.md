# T65: the test of an emptied drive counted on an even placement

## How it showed

On a busy machine, a reviewer saw `an_emptied_drive_with_a_log_costs_that_shards_replicas_and_what_else_it_held` fail once: 67,366,912 bytes were repaired. It did not fail again in over 150 runs.

## Cause

The test was wrong. It took the emptied drive's shard to have two of the six volumes. Nothing promises that: by reading, a shard's report can replace the placer's count before it includes the newest replica.
The test's set-up, run by a script on a busy machine, gave a node's shards three, two and one volumes in 9 cases of 72.

With three volumes the right repair is 48 MiB, a third of the other 48 MiB, and the busy volume's blocks. The failure's figure is 64 MiB and 63 blocks. That run's placement was not recorded.

## Fix

The test asks how many volumes the shard has. With two, its limit is the same as before.

## Cost

None.
