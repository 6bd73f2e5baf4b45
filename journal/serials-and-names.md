# Disks' serials, and controllers' names

**Status:** current.

## Problem

Guests had no `/dev/disk/by-id`, and a controller's new address meant an edit on every machine.

## Options

A virtio serial holds 20 bytes, and libvirt moves no guest whose serials differ at the destination.

| A serial from | Why not |
| --- | --- |
| The volume's id | A restore or a salvage makes a new id, and the guest's `fstab` would break just then |
| Its name, worked out whenever options are printed | A guest that was started without one could not move. A salvage renames the old volume |
| Its name, recorded when it is attached | It is one more field in the catalog, and in the grant's label for a rebuild |

| A name is looked up | Why not |
| --- | --- |
| Once, at the start | An agent could not restart without DNS, and would never learn a new address |
| In each dial | An agent dials from its one I/O thread |
| On a thread of its own, while one of its addresses is failing | A controller that is added to a name gets no machines until another fails or restarts |

## Decision

The last of each. A name may stand for several controllers, which are then ranked by their addresses as before. It is asked about
at most every 3 s, and a failed lookup keeps the last addresses. Certificates say who a controller is, so DNS is not trusted.

etcd's client already looked names up for each new connection, off its runtime's threads. It only lacked a test.

## What went wrong

`localhost` has `::1` too, which a member that connects from an IPv4 address can't dial. Addresses of the other family are dropped.
