# H976: seven ways to stop a disk or a process

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

A second agent on a host disconnects the first's device. A file-backed memory module kills a guest's vhost-user-blk disks. A thread that can't be started ends an agent or a node. The relay repeats a fatal message for ever. The CSI driver reopens its watches with no pause. A late call of the attacher costs a VM its disks. LVM on a destination can move an idle VM's disks.

## Cause

In that order: `host/src/devices/mod.rs`, `host/src/vhost_user/memory.rs`, bare calls of `thread::spawn` as in `store/src/drive/workers.rs`, `host/src/vhost_user/relay.rs` and `csi/src/kubernetes/watch.rs`. [Kubernetes](../kubernetes.md) has the last two.

## Proposed fix

Show each first. None has a design yet.

## Test

None. None of the seven has been staged.
