# H196: a vote passed to a learner that had no replica

A tester of membership found it in the fix of [H131](H131-a-learner-could-not-inherit.md).

## How it showed

The target died before a new learner had flushed its replica. `node expel` revoked it, as the status advised, and the volume still had no target (D9, O10).

## Cause

With no target, only a founder could be set up by another member. The heir ignored the survivor's requests for its vote.
That fix had also loosened the simulator's check, which then excused a wait beside any learner.

## Fix

Any voter that has no copy on the disk that the members name is introduced, as a late founder is. If that disk has ever rebooted, the replica begins in doubt.
The simulator excuses a wait beside a learner only if that has its replica.

## Tests

`spare_replicas::a_learner_that_has_no_replica_yet_is_set_up_once_it_has_inherited_a_vote` in the simulator.

## Cost

None. No format changes.

## Leads

By reading, an heir is still not set up if its shard holds a former member's copy. In the tester's case `status` said that the expulsion loses nothing, and the command then asked for `--accept-data-loss`.
