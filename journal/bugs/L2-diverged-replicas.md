# L2: a replica that had applied forgotten entries passed for current

## How it showed

After an old disk had cost a volume its last entries, the old target returned with those applied. It caught up from its own index, counted as current, and served zeros for a later write.

The review that made the list found it.

## Cause

Below what a follower has committed, the Raft library and catch-up compared indexes, and never epochs.

## Fix

[L1's fix](L1-old-disks.md) leaves two ways there: an operator's word, and two old disks. Each answer to an append now has the epoch of the follower's applied entry. A target whose log has another there, or ends sooner,
counts nothing of that answer and says so. The follower sets its copy aside, where it stays until an operator decides, and is rebuilt. No snapshot is installed over such a copy, and no new member begins from one.

## Tests

`a_replica_with_entries_that_were_given_up_is_set_aside_and_rebuilt`, and `a_replica_that_has_applied_forgotten_entries_does_not_pass_for_current`, which no longer gets as far as a loss.

## Cost

A few bytes in each answer. The copy that is set aside takes room.

## Review

A reviewer found that a trusted disk which had forgotten an election let the volume use that epoch again. Two targets then served in one epoch, and no stamp could tell their histories apart.
The operator's word now moves the epoch on by 10,000 (`a_replica_from_epochs_that_were_given_up…`). Two old disks get no such leap, so their fork can still go unnoticed.
