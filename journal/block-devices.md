# Block devices: the kernel is one more client, and keeps the only record

**Status:** current.

## Problem

Nova can give a guest a local block device, but not an NBD socket. A device must keep its I/O through a restart of the agent. And since
`/dev/nbdN` is reused, a path that was handed out must never lead to another tenant's volume.

## Options

| | Through the agent's restart | Drawback |
| --- | --- | --- |
| `qemu-nbd -c`, one for each volume | Only with QEMU's reconnect | A process and another copy of the data for each volume. |
| The nbd driver's ioctls | The device ends with the process that holds it | |
| ublk | Yes, with its recovery mode | A second data path in the agent. |
| **The nbd driver's netlink commands** | Yes: the device holds I/O until it gets a new socket | Linux 5.14 or later, for a backend's name. |

Only the last was built.

## Decision

The agent connects to its own export's socket, does the handshake, and gives the socket to the kernel. So devices share the data path, and the
fence, with QEMU's connections.

Users get a link, named for the generation and the volume, and so never reused. The kernel keeps that name as the device's backend. The agent saves
nothing: every 2 s one thread reads sysfs, mends the links, and offers each device a new connection.

## What went wrong

- With any request timeout but zero, the kernel drops the connection under a request that the agent is holding through an outage.
- With zero, it looks at a request that was in flight only every 30 s, so a restart stalled that long. The queue's `io_timeout` is set to 3 s.
- In the guest's test, a restarted agent inherited the shell's descriptor for a device, which therefore never went away.
