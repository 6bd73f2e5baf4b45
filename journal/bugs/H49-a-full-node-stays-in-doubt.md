# H49: a full node stayed in doubt for good after a reboot

## How it showed

A tester rebooted a full node while both others were up. Much later one of those died, and the full one's process restarted. Reads were held until an operator acted.

## Cause

A doubt ends once the replica's log has caught up, and a full follower is sent nothing. What it had learnt from the others was only in memory.

## Fix

A target sends such a follower a snapshot, which has no data, when it asks in its doubt. Its log then ends where the target's did.

## Tests

`a_full_disks_doubt_ends_so_that_a_later_restart_beside_a_dead_node_holds_nothing_up`.

## Cost

That copy then has gaps until its node has room, as it has when the others need it. So a salvage from it alone is part-built, where it would have been old.

## Review

A tester's rerun of the first case passed. But the fix works only on an idle volume: that is H53. While the guest writes, each answer puts the bar beyond the snapshot that comes with it, so the doubt never ends. The full node then also installs about 11 snapshots a second, which it did not before.
