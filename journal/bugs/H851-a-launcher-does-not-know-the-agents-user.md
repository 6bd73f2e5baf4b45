# H851: a launcher's libvirt does not know the agent's user

## Status

Fixed. No release had the driver.

## How it showed

[The guide](../../docs/KUBERNETES.md) was followed on two emulated machines, with the package's unit and with libvirt inside each launcher's pod. The first migration of a busy guest stayed held, and so would every other have.
The agent logged "Failed to find user record for uid '995'". A restart of the VM lost nothing.

## Cause

libvirt looks its client's user and group up before any call, and a pod's `/etc/passwd` has no `baton-host`. Every test had run the agent as root.

## Fix

`kubelet.conf` runs the agent as root, with no more capabilities than `devices.conf` gave it. With `kubelet` set, it refuses to start as anyone else.

Becoming root only for the `connect` was rejected. That takes `CAP_SETUID` and a thread's own credentials, and guards nothing beside `CAP_SYS_ADMIN`.

## Tests

The first step of `the_node_plug_in_stages_and_publishes_real_devices` has the refusal. The unit was tried by hand: see [the driver's entry](../kubernetes.md).
