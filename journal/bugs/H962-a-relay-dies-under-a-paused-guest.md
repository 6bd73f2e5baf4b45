# H962: a relay dies under a paused guest

## Status

The second is fixed. The first is open, and there has been no time to attempt it.

## Who found it

An independent tester.

## How it showed

A vhost-user-blk guest was paused, and its relay was killed. Under QEMU 7.2 its disk then hung. Under QEMU 10 it ran, but its next destination took it for torn, and answered nothing.

## Cause

The first is QEMU's own bug. In the second, a new connection starts a paused guest's rings, as in [L917](L917-a-paused-destination-takes-the-disks.md).
A migration flags started rings, and only their stop clears the flags. QEMU does not stop the rings of a guest that is paused already, so the guest arrived flagged.

## Fix

While a guest may be paused, a migration flags its rings only just before a request is answered. Until then the agent has told the guest nothing that a lost log could spoil.

If a request that was stalled before the pause is answered during the migration, the guest still counts as torn. That is the safe side: with its rings never stopped, the answer may follow QEMU's last look at the log.

## Proposed fix for the first

`status` names the guest, and `host resume` mends it.

## Tests

For the second: `a_guest_whose_rings_a_redial_has_started_is_flagged_only_once_it_is_answered`, and the case [`paused_guest_arrives_torn`](../../crates/baton/tests/cases/paused_guest_arrives_torn.sh).
The case [`disk_hangs_after_a_relay_is_killed`](../../crates/baton/tests/cases/disk_hangs_after_a_relay_is_killed.sh) is expected to fail.
