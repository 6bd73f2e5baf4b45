# W1123: a device inherits the last volume's settings

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`blockdev --setro` and `chown` were run on one volume's device, and the volume was detached. The next volume to get `/dev/nbd0` gave EPERM for writes, and its device belonged to the earlier user. That was on Linux 6.1 and 6.12, with no udev, which may reset owners.

## Cause

`/dev/nbdN` and its flags outlive a disconnect, and the agent resets only `io_timeout` (`host/src/devices/mod.rs`). Cinder's backup and restore `chown` the device, so a killed one would leave that behind.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Connect with `NBD_CFLAG_DESTROY_ON_DISCONNECT`, or reset the flag, owner and mode before the link is made.

## Test

The case [`device_inherits_settings`](../../crates/baton/tests/cases/device_inherits_settings.py) is expected to fail.
