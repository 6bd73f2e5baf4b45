# W1123: a device inherits the last volume's settings

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`blockdev --setro` and `chown` were run on one volume's device, and the volume was detached. The next volume to get `/dev/nbd0` gave EPERM for writes, and its device belonged to the earlier user. That was on Linux 6.1 and 6.12, with no udev, which may reset owners.

## Cause

`/dev/nbdN` and its settings outlive a disconnect, and the kernel gave the agent any device that was free.

## Fix

The agent names an index that has no device, so the kernel makes a new one, and connects it with `NBD_CFLAG_DESTROY_ON_DISCONNECT` (`host/src/devices/kernel.rs`). Resetting the flag and the owner was not chosen: it would miss labels, ACLs and the queue's settings, and would undo the machine's udev rules.

## What it cost

The devices that `modprobe nbd` makes are left to other programs, so Baton's begin at `/dev/nbd16` by default. A container that is to use them must have the machine's `/dev`, as it had to beyond 16 devices.

## Tests

The case [`device_inherits_settings`](../../crates/baton/tests/cases/device_inherits_settings.py), and a step of `guest/hypervisor.sh`.
