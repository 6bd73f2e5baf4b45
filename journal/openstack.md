# OpenStack: a VM's first connection on another host offers all of its disks

**Status:** current.

## Problem

Baton attaches and migrates a VM's disks as one, which is what P6 rests on. Cinder calls a driver for one volume at a time, in any order and
possibly at once. It never says that a migration has begun, finished or been given up. It only adds a second attachment for a volume, and
later deletes one of the two. It does say which instance an attachment belongs to.

## Options

None was measured: they differ in what they promise, and not in speed.

| | P6 | Drawback |
| --- | --- | --- |
| Each volume is an attachment by itself | Lost | Half of a VM's disks can be on each host. |
| The driver waits for all of the VM's volumes, and then begins a migration | Kept | Nova makes its calls one after another, so the first would wait for ever. |
| The driver keeps the state, and makes the ordinary calls | Kept, until it crashes between two of them | Calls for different volumes race, and every orchestrator must write this again. |
| **Baton records connections, and derives the migration from them** | Kept | Two more calls, and a list in the attachment's row. |

## Decision

A connection says that a VM uses a volume on a host. The controller records it in the same transaction as the attachment or migration that it
calls for (`control/calls/connections.rs`). The VM's first connection on another host offers **all** of its disks, so the destination's first
write takes them all, even those that Cinder has yet to connect. Deleting a destination's connection aborts ([unless the VM may have moved](bugs/W23-stale-source-connection.md)), and deleting the source's last finishes.

The driver only names the VM, and clears away leftovers.

## What went wrong

Three cases need care:

- A repeat of the source's old `POST`, after the move, reads as a wish to move back. So the losing host's connections stay on record as closed.
- Finishing at the source's first deletion would take the disks from a VM that may still run there. Only the last one finishes.
- Cinder records a connector only once the driver has answered, so it never asks to undo a call that was cut short. Such a leftover can hold a
  migration open, and the driver deletes it at its next call for that VM.

It has never been run with Nova. [The guide](../docs/OPENSTACK.md#what-has-not-been-tried) lists what that leaves untried.
