# T36: a committed log that never drained stopped every write on its shard

## How it showed

In seed 711850 one node rebooted, and another lost power 2 ms later. The volumes that they shared rightly waited. So did a third, whose replicas were all up.
It was a clone, so the first guess was that it still filled from one of those. But its fill had long ended. It only shared a target's shard with one.

## Cause

A write was committed between the two faults. The target kept it for the rebooted follower, which the quorum now needed, and which takes nothing while in doubt.
That log was larger than the shard's budget, so the shard admitted no write of any volume, and then stopped reading its hosts.

A stuck volume's log is not charged to the budget. But only a volume with an entry that waited to be committed was called stuck, and this one could admit none.

The seed has the simulator's tiny memory, where one write is enough. A real shard would need 32 MiB of such logs, from several volumes.

## Fix

A volume is stuck if it has held any log for 3 s and committed nothing.

## Tests

`committed_writes_that_a_follower_never_takes_do_not_stop_the_other_volumes_on_their_shard` fails without the fix, and so does the seed.
