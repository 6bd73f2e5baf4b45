# H80: after a salvage, two replicas that had rebooted waited for good

The cases that this fix left to an operator were narrowed by [one rule for letting a copy go](../letting-a-copy-go.md).

## How it showed

Two nodes died, the volume was salvaged from the third, and the two came back rebooted. The old volume stayed held with every node up, and `status` said to bring back an absent node.
The outside check found it. The simulator's drill had met it all along, and gave the operator's word without asking whether that should be needed.

## Cause

A replica [in doubt](L1-old-disks.md) needs an answer from every other voter. Freezing raises the tombstone, so the third shard answered as for an erased member, which is no answer.

## Options

| Option | Verdict |
| --- | --- |
| Leave a frozen member out, like a lost disk | Loses a write that only it and an old disk had. |
| Answer from the remnant's state | Freezing applies entries that may never have been committed, and ends the doubt. So it would pass off a pending change of members as committed. |
| **Keep the answer that the member would have given as it was frozen** | Chosen. |
| Also leave out what a frozen target had not committed | It would spare the operator's word when a VM was writing as the two died. Not built: it needs an argument of its own. |

## Fix

- **A salvage's freeze keeps the member's final answer,** after the disk's notes, and the shard repeats it. It is what that member would say after a restart. The member takes no further step, so it stays true, and L1's argument holds as it is.
- **There is none** from a member that was in doubt, halted, in quarantine or diverged. It is saved after the freeze, so a crash between the two leaves a wait. It is dropped if the disk is condemned, the replica
  is removed or the remnants are discarded, and is not given once a later member has lived on that shard.
- **A frozen member is never counted as present.** Nobody can catch up with it, so a bar that only it meets is reported as a wait, and `trust-disks` takes its answer out of the bar.
- **The shard reports which waits no node's return can end,** and `status` gives those their own cause.

## Tests

In the simulator, `two_that_reboot_…` and `a_frozen_replica_that_was_ahead_or_in_doubt_…`. On real processes, `the_old_volume_goes_on_when_its_two_nodes_return_rebooted` and `status_says_what_ends_the_wait_…`.

## Cost

One small record for each salvaged copy, and a list in the report of version 19.

## Review

Not yet reviewed.
