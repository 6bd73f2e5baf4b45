# H962: a relay dies under a paused guest

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A vhost-user-blk guest was paused, and its relay was killed. Under QEMU 7.2 its disk then hung. Under QEMU 10 it ran, but its next destination took it for torn, and answered nothing.

## Cause

The first is QEMU's own bug. In the second, a new connection starts a paused guest's rings, which the agent takes for a running guest, as in L917.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

For the first, `status` names the guest, and `host resume` mends it. The second goes with L917.

## Test

The cases [`disk_hangs_after_a_relay_is_killed`](../../crates/baton/tests/cases/disk_hangs_after_a_relay_is_killed.sh) and [`paused_guest_arrives_torn`](../../crates/baton/tests/cases/paused_guest_arrives_torn.sh) are expected to fail.
