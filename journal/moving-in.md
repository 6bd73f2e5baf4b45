# Moving disks in: exact sizes, pipes and running guests

**Status:** current.

## Problem

`virsh blockcopy` could move a running guest in from Ceph, but only if its disk was a multiple of 4 KiB. The disk then lacked `error_policy='stop'`, so an agent's crash gave the guest I/O errors. An import needed a file.

## Options

These were weighed on paper.

| For | Option | What is wrong with it |
| --- | --- | --- |
| Sizes | Count sectors everywhere | Every format and check of the store would change |
| | Keep the exact size in a label | A snapshot and a growth could disagree, since a label is a record of its own |
| | **Keep whole blocks, and an overhang beside each size** | Two bytes in a state, a snapshot and an export |
| A pipe | Copy it to a file first | The host needs room for the disk. Formats that are read out of order still do this |
| | Demand `--size` | Not every source tells it |
| | **Grow the volume with each 32 MiB** | A call and a connection for each piece |
| The policy | Set it in the copy's XML | It belongs to the guest's device, which QEMU can't change while it runs |
| | Leave it for the next boot | The guest is unprotected until then |
| | **Save and restore the guest with it, before the copy** | The guest is paused, so the operator must allow it |

## Decision

The last of each. No host serves the overhang, so it stays zeros, and replicas need not know of it. Backups pad and clip the last block at their edge, so their format is as it was.

`move-in` marks its volumes as unfinished until every mirror is in step, and only then switches. After a failure it deletes only what libvirt shows the guest not to use.
