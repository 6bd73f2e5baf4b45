# L850: an older kernel revives a dead guest's device

## Status

Fixed. It is what [L235](L235-a-dead-guests-write-that-looks-new.md)'s fix left.

## How it showed

A tester saw that a restarted agent offers a retired device a connection, and that only the kernel refuses it. That refusal came with Linux 6.14 ("nbd: don't allow reconnect after disconnect"), and was then backported.
No older kernel was to be had, so the one instruction that it added was undone in a guest's `nbd.ko`.

1. A destination's guest leaves a write in the page cache, and is destroyed. Another program keeps its device open.
2. The agent retires that device, crashes, and starts again. It links and serves the old device.
3. The source writes, and `finish` lifts the hold. The dead guest's write lands on the source's.

In two of three tries the kernel's own writeback had failed the write first, within 5 s. The third had writeback put off, and lost the source's write.

## Cause

Only the agent's memory said which devices it had retired.

## Fix

A retired device's link is renamed to `retired.NAME`, and stays so until the device's last close. Each round heeds those marks, so an error as the agent starts does not lose them. They last as long as the devices can, and 0.3.0 removes them as it does any stray link.

The same steps then kept the source's write, on the same kernel. If somebody empties the folder of links as well, only the kernel's refusal is left.

## What is left

An agent heeds the marks of every device in its kernel, and not only of its own. So of two agents on one kernel, as in the tests' guests, each disconnects the other's retired device once more.
If it were delayed between reading the mark and that, it could hit the successor, whose I/O would then fail. That was never seen. The cure is to ask `generation_at` as well, and came too late for 0.4.0.

## Tests

The last step of `a_device_outlives_its_agent_and_ends_with_its_export` demands that the kernel is never asked.
