# H27: after a power cut that kills a drive, the write-off and the doubt wait for each other

Not fixed. It is a case of [the wait after a reboot](bug-L1-old-disks.md), and one command ends it.

## How it showed

An outside check rebooted all nodes, and one came back without a drive. All I/O was held until an operator acted. Before L1's fix it went on at once.

## Cause

That node stays down until its volumes are served without it. The other two are in doubt until they have heard from it.

## Fix

None yet. If the missing drive has the node's log, none is safe: it may be intact, and have the only copy of a write that another disk has lost. That is L1's argument.
If the log is on a drive that is there, the waiting node could answer the others from it before it starts. That is left to try.

`baton status` names `baton node trust-disks`, after which the write-off follows by itself.

## Tests

`a_power_cut_that_kills_a_drive_needs_no_operator` is expected to fail. `one_word_ends_the_wait_after_a_power_cut_that_has_killed_a_drive` shows the way out.

## Cost

None.

## Review

Not yet reviewed.
