# Growing a disk under a running guest

**Status:** current.

## Problem

NBD tells a size only in its handshake, so QEMU answered `block_resize` with "Cannot grow NBD nodes". It takes the new size
once it has connected anew, and it does that only when a request finds the connection closed.

With `reconnect-delay`, QEMU repeats that request. Without it, the request fails, and the guest is paused with an I/O error.
libvirt drops the option before 9.2, and Debian 12 has 9.0. fio and libnbd never reconnect.

## Options

Only the last three were built.

| Option | Why not |
| --- | --- |
| Hang up on every client of a volume that grows | It fails fio, and pauses every guest of libvirt 9.0 until someone resumes it |
| Offer a huge export, and cut it down with QEMU's `raw` driver | That driver refuses to resize a fixed size |
| A suffix on the export's name that says "I reconnect" | It leaves out running VMs, and we can't know whether libvirt will pass the delay on |
| Swap a new NBD node in with `blockdev-reopen` | It needs a node above NBD, which our own options lack, and changes nodes that libvirt owns |
| The agent hangs up on a client whose command line has a delay for that export | It misses a disk that was plugged in later, and a QEMU whose process the agent can't see |
| Pause the guest, have a controller ask the agent to hang up, read until QEMU is back, and resume | A controller that froze for 25 s paused the guest as long. With a timeout, its late order would cut off a guest that runs again |
| The same, but QEMU itself asks, by four reads of odd lengths at one offset | The guest stops for a moment. A guest could send those itself, to its own harm alone, and only while it knows too small a size |

## Decision

The command line, and the reads for what that misses. `baton volume grow --domain` or `--qmp` tries `block_resize` for a second, and only then pauses.
Before that, QEMU proves that it can connect again, by adding and deleting a read-only node. The pause is a process of its own, which no signal to the command's group reaches.

The agent hangs up only on clients that were told a smaller size, so a repeated or late order does nothing to a client that has reconnected.
It shuts the socket down, and the frontend sees what it sees when a client dies. So [the order among clients](clients-that-leave.md) keeps
a write of the old connection from landing on a later one.

A block device needs no hang-up, since its agent gives the kernel the new size. The same command then only calls `block_resize`.

## What went wrong

- The command first paused the guest itself, and left it paused in four ways ([H95](bugs/H95-a-killed-grow-leaves-a-guest-paused.md), [H105](bugs/H105-grow-stops-its-guest.md)).
- QEMU's `qemu-io` monitor command prints its result to QEMU's own output, so the only sign that it has reconnected is that `block_resize` works.
- No call of libvirt's makes QEMU read from a disk. So the command uses `qemu-monitor-command`, for which libvirt marks the domain as tainted.
- The test machine has no nbd driver outside a guest. So the command met a block device only once, by hand: a loop device in its place.
