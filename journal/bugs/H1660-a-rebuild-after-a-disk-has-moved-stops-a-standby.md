# H1660: after a disk has moved, a rebuild of the catalog stops the first standby

## Status

Open. It came with the fix of [H1149](H1149-a-moved-disk-stops-a-standby.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A disk moved from one VM to another, whose standby took it. The standbys' cluster then rebuilt its catalog before the first standby's next update. From then on `follow` and `promote` exited with 4, and said that its root had been in use. No VM had touched it.

## Cause

`free_name` (`baton/src/backups/standby.rs`) detaches all of the other standby's volumes. After a rebuild, `may_be_used` takes a detached one for used.

## Fix

None was built. It could detach only the one disk, or leave an unfinished update in the other's record.

## Tests

The case [`rebuild_after_a_handover_stops_a_standby`](../../crates/baton/tests/cases/rebuild_after_a_handover_stops_a_standby.sh) is expected to fail.
