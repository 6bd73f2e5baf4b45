# H853: on a newer kernel, a growth stops all of a host's nbd commands

## Status

Fixed in part here, and further as [H956](H956-a-growth-stops-a-hosts-devices.md), which says what is left. 0.3.0 has the same calls.

## How it showed

Devices had run only on Linux 6.1. On 6.12, a change of size first waits for all of the device's requests, under the one lock of all nbd commands. Each row ran once, in a guest.

| Steps | Before | After |
| --- | --- | --- |
| A destination holds a write, and its volume grows | No other volume got a device until the migration was aborted | The growth says to try again, and the neighbour has its device |
| The agent crashes under a write, and loses its folder. The volume grows, and the agent starts | The agent's thread for devices waited for that write, and the write for a connection | The write lands, and the device grows |

A tenant could bring the first about. With its folder, the agent in the second reconnected at the old size, and all was well.

## Cause

One command gave a device both its size and its connection, and the kernel takes the size first.

## Fix

The connection goes first, in a command of its own. The size follows only if it has changed, and only once the generation's writes are not held.
Until then the growth is not answered, so no guest is told of a size that its next device lacks.

## Tests

`a_device_outlives_its_agent_and_ends_with_its_export` grows a volume under a held write. It runs on Linux 6.1 and 6.12.
