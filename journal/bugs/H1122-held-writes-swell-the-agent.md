# H1122: a device's held writes swell the agent

## Status

The memory is bounded. But all held writes are still sent again each second, and there was no time to change that.
To try only one would keep an overwrite waiting that needs no room, so the nodes would have to say when room has come.

## Who found it

An independent tester.

## How it showed

On Linux 6.12, three devices wrote to full nodes. The agent grew from 29 to 419 MB in 70 s, where its bound allowed 84 MiB more.

## Cause

A write that lacks room is held with its data, outside the agent's window. Only the kernel's 128 tags bounded those. That is 16 MiB with Linux 6.1's requests of 128 KiB, and 160 MiB with 6.12's.

## Fix

The agent stops reading a device that has 16 MiB of writes unanswered. That waits only for the nodes, and never for the kernel ([H1120](H1120-a-glitch-hangs-a-device.md)).

Setting `max_sectors_kb` would have shortened every request, and would not have reached the devices that an older agent had made.

## What it cost

On Linux 6.12, reads and trims now wait behind 16 MiB of held writes, as the guide says and as they did on 6.1 ([H347](H347-held-writes-use-up-a-devices-tags.md)). Those writes are still sent again every second.

## Tests

`a_devices_unanswered_writes_take_bounded_memory`, in `host/src/client/tests.rs`.

`held_writes_are_not_all_sent_again_to_nodes_that_are_still_full` shows the rest, and is marked.
