# H976: seven ways to stop a disk or a process

## Status

Four of the seven are fixed.

## Who found it

A reviewer, by reading.

## How it showed

A second agent on a host disconnects the first's device. A file-backed memory module kills a guest's vhost-user-blk disks. A thread that can't be started ends an agent or a node. The relay repeats a fatal message for ever. The CSI driver reopens its watches with no pause. A late call of the attacher costs a VM its disks. LVM on a destination can move an idle VM's disks.

## Cause

In that order: `host/src/devices/mod.rs`, `host/src/vhost_user/memory.rs`, bare calls of `thread::spawn` as in `store/src/drive/workers.rs`, `host/src/vhost_user/relay.rs` and `csi/src/kubernetes/watch.rs`. [Kubernetes](../kubernetes.md) has the last two.

## Fix

- An agent with `devices` refuses to start in a `sockets` folder whose devices are another's. It also leaves the retired devices of other folders to their own agent.
- A drive that can start no thread does the work on its shard's. A device's sync that gets none counts as failed.
- The relay closes a connection whose message eight agents in a row have read, and none has answered. QEMU dials again.
- The CSI driver opens a watch at most every 2 s.

## What is left

- **Memory in a plain file.** Mapping it would let one tenant's page faults stop every disk of the host. Leaving it out would fail the guest's requests there, which is worse than a stop. A fix needs a thread for each such guest.
- **A late call of the attacher.** There was no time.
- **LVM on a destination.** The package's udev rule keeps LVM from starting by itself ([K995](K995-a-hosts-tenants-are-not-kept-apart.md)). An operator's own LVM command can still write there, and the kernel does not say whose a write is.

## What it cost

Nothing.

## Tests

`a_second_agent_with_devices_is_kept_out_of_the_firsts_folder`, `work_is_done_though_no_thread_can_be_started`, `a_message_that_ends_each_agent_costs_only_its_own_connection` and `a_watch_that_ends_at_once_is_not_reopened_at_once`.
`a_module_of_memory_in_a_plain_file_does_not_end_its_guests_disks` is expected to fail.
