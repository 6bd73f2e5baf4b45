# L922: a reboot stops the agent before its pods

## Status

Fixed.

## Who found it

A reviewer, by reading.

## How it showed

At an orderly reboot of a Kubernetes node, the agent may stop while pods still run and their file systems are mounted. What they have not synced is lost.

It was then shown under systemd 252, in an emulated machine. A unit played a pod, as runc makes one: in `kubepods.slice`, with its own mounts and no default dependencies. Its last write was lost, and the reboot had not ended after 100 s.

## Cause

`baton-host.service` was ordered against libvirt only. No order would be enough: systemd ends such pods only after all units, and unmounts local file systems only after all services.

## Fix

The unit is ordered before kubelet and the container runtimes. At a shutdown, and at no other stop, `kubelet.conf` first stops `kubepods.slice`, syncs, and unmounts every nbd device.
In the same trial the last write was there, the file system was clean, and the machine was down in 8 s. A restart of the unit left the pod alone.

## What it cost

Pods that kubelet has not ended get 30 s. With the `cgroupfs` driver there is no such slice, so the unit signals the processes under `kubepods` itself.

## Tests

`the_agent_is_ordered_before_kubelet` checks the unit's text. The reboot was tried by hand, and with no real kubelet.
`at_a_shutdown_pods_that_are_in_no_slice_end_before_their_disks_are_synced` runs the unit's command on a stand-in for the cgroups.
