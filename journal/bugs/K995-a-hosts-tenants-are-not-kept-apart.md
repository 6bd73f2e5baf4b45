# K995: a host's tenants are not kept apart

## Status

The agent's privileges and the host's probing are fixed. It is open for the AppArmor rule, for which there was no time.

## Who found it

A reviewer, by reading.

## How it showed

With `kubelet` set, the agent parsed the replies of tenants' libvirts as root. A host read what tenants had put on their devices. Under the AppArmor rule in the guide, any guest's QEMU can open any export of its host.

## Cause

The agent needed root to reach those sockets, and was one process. udev probes every block device as root, and has the kernel read its partitions after each write. The rule covers the whole folder of sockets.

## Fix

The agent has no privileges, and [a helper](../privileges.md) dials the launchers and commands the nbd driver. An agent that is started by hand as root, with no helper, still makes those calls itself.

The package's udev rule turns probing and watching off for nbd devices, and for the loop devices over them. LVM and mdadm start by themselves only on what udev has probed.
With `max_part=0`, Linux 6.1 reads no partitions as a device is opened or grown. An operator's own `partprobe` or `pvscan` still reads them.

## What is left

libvirt gives a guest's profile a rule for each file or device, but none for an NBD or vhost-user socket. All guests' QEMUs are one user, so a socket's mode can't tell them apart either.
The agent could compare its peer's cgroup with libvirt's domain, but a hot-plugged disk is opened before the domain has it. Or the hook could add a rule to the guest's profile. Neither was tried.
Guests on block devices, as under Nova and KubeVirt, need no such rule.

## What it cost

One more process on a host with `devices` or `kubelet`. Such a host has no links in `/dev/disk` for any nbd device.

## Tests

`the_node_plug_in_stages_and_publishes_real_devices` and the guests with lost connections run their agents without privileges. See also `host/src/helper/tests.rs`, `the_units_give_the_agent_no_privileges` and `a_host_finds_no_partitions_on_a_tenants_device`.
The udev rule was tried by hand. `a_guests_qemu_cannot_open_another_guests_disk` is expected to fail.
