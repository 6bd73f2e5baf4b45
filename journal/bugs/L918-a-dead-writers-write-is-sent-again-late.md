# L918: a dead writer's write is sent again, late

## Status

Fixed, but for a resend that stalls after a lost connection.

## Who found it

An independent tester.

## How it showed

On a block device, the agent crashed under a write. The writer used io_uring, so it could be killed and reaped meanwhile. Its successor wrote the same block, and was acknowledged. Up to 3 s later the dead writer's data replaced that.

## Cause

The kernel sends unanswered requests again on a new connection, each when its own timer ends. To the agent such a write looks new (`host/src/devices/kernel.rs`).

## Fix

A device's connection [outlives its agent](../lasting-connections.md), so the kernel resends nothing. The next agent replays the unanswered requests in their order.

If the connection is lost all the same, the next agent takes none of the device's requests until the kernel has resent the last. It then carries out the resent ones first (`host/src/client/resends.rs`).

## What it cost

One more copy of a device's data: the decision has the figures. If the connection is lost with a write in flight, all of that device's I/O waits up to 3 s, and two overlapping writes of unknown order both get EIO.

## What is left

A request that the kernel has yet to send has no order among others, as on any disk. After a lost connection, a kernel thread that stalls for 50 ms at the wrong moment could make a resent write pass for a new one.

## Tests

The case [`dead_writer_resent_late`](../../crates/baton/tests/cases/dead_writer_resent_late.py), which also kills the holder; those in `host_agent/crashes.rs`; and `a_resent_write_goes_before_a_new_one_that_has_overtaken_it`.

`a_new_write_does_not_pass_for_one_whose_resend_has_stalled` shows the rest, and is expected to fail. In that moment the count and the socket are just as if the old write had been resent, so no rule that reads those can tell. A longer wait only asks for a longer stall.
