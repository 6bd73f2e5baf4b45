# H956: on Linux 6.12, a growth stops a host's devices

## Status

Fixed, but for the two faults under "What is left". It is the rest of [H853](H853-a-growth-stops-the-devices-thread.md).

## Who found it

An independent tester.

## How it showed

A device with a bandwidth limit was grown, and its agent was reloaded or killed. That agent could never end, so all of the host's devices stopped until a reboot.
If a device grew while its writes lacked room, and was then detached, its host never made a device again.

## Cause

Linux 6.12 resizes a device only once its requests are answered. It waits under the lock of all generic netlink commands, and can't be interrupted.
If the device's connection closes meanwhile, its requests need a new one, which needs that lock.

## Options

| Option | Verdict |
| --- | --- |
| Resize only when the device is idle | A request can come just after the check |
| Resize from another process | The agent can end, but its connection ends with it |
| The ioctl for a size | The kernel refuses it for a device that was made by netlink |
| Give requests a timeout meanwhile | It frees the host, by failing a guest's writes |
| **Lend the connection to the process that resizes** | Built |

## Fix

The agent stops taking the device's requests, answers those that it has, and lends the socket to a *resizer* (`host/src/devices/resizer.rs`). That process makes the call, and meanwhile passes each request to whichever agent runs.
If the export ends, it fails them. The agent then goes on with the same connection, so the kernel resends nothing.

- While a resizer holds its lock file, no agent of that folder gives the kernel a command, not even as it starts.
- The disk's limits are waived during the loan, so that a tenant can't prolong it.
- No loan begins while the device's writes are held, by a migration or for room.
- The kernel may read no reply until it has sent its next request. So the agent gives up a try whose replies stay unread, and the resizer reads ahead when one of its own stands still.
- A handover waits up to 3 s for the connection to come back.
- Setting a device's `io_timeout` waits for its requests too, so another process does that as well.

## What it cost

On every kernel, a device's requests wait while a process starts. A device whose writes lack room grows only once they have it, and the call gets 503 until then.

## What is left

- If the nodes fill up or lose their majority just as the kernel begins to wait, that host makes and reconnects no device until they recover, or the disk is detached.
- If the resizer itself gets SIGKILL while the kernel waits, that lasts until a reboot. [Lasting connections](../lasting-connections.md#what-is-left) do not end this.

## Tests

`a_growth_that_waits_for_requests_survives_a_crash_a_reload_and_a_detach` runs on Linux 6.12. The other steps of `hypervisor.sh` now run on both kernels.
`a_growth_survives_a_kill_of_its_resizer` is expected to fail.
