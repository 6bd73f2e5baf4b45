# H9: A target whose drive spoiled half of its reads never answered

## How it showed

A read of 256 blocks still waited after 10 s, in which 33,000 blocks had been fetched for it. The review that made the list found it.

## Cause

The target repaired the bad blocks, read them all again from the same drive, and found others bad. Nothing counted the rounds, and quick errors are no sickness.

## Fix

A read that fails again after a repair, or has waited half a second for one, asks every member for its blocks, the target included (`replication/gleaning.rs`).
They are read one by one, each good one is kept until all are there, and nothing is stored. A member reads only if it has applied all that the target had, in the target's epoch.
EIO is given only once that has failed too.

The first fix had the target hand over. A reviewer showed that this hung when every drive in reach was as bad. It is gone.

## Tests

- `a_read_is_answered_though_the_targets_drive_fails_half_of_its_reads`, and `…garbles_half_of_its_reads`
- `a_read_is_answered_though_every_drive_fails_half_of_its_reads`, which failed with the first fix
- `a_read_is_answered_though_the_target_spoils_reads_and_a_follower_lacks_another_block`
- `drives_that_all_fail_half_of_their_reads_move_no_target`
- `a_read_takes_no_block_from_a_follower_that_has_missed_its_last_write`

## Cost

Two new messages between replicas. Such a read is done on each member, block by block, and outside the scheduler. An EIO may come up to 3 s later.
The target stays on its bad drive, and the node is not marked as sick.

## Review

A tester ran real nodes whose drives failed half of their reads: the target's, two beside a laggard, and all three. Reads of a plain volume took 0.2 s at most, and were right. By reading, a member that is stale, in another epoch or has a gap gives nothing. **A sibling was found, H33:** with all three drives so, reads of a clone or a reverted volume hang, as they did before, since a lender gives all of an extent or none. Also as before: if all three drives return wrong bits in half of their reads for a few seconds, some blocks fail two reads on each and stay lost after the drives recover. With two such drives no read failed.
