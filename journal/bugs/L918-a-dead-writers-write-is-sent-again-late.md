# L918: a dead writer's write is sent again, late

## Status

Open. [Its cure](../lasting-connections.md) is designed, and not built.

## Who found it

An independent tester.

## How it showed

On a block device, the agent crashed under a write. The writer used io_uring, so it could be killed and reaped meanwhile. Its successor wrote the same block, and was acknowledged. Up to 3 s later the dead writer's data replaced that.

## Cause

The kernel sends unanswered requests again on a new connection, each when its own timer ends. To the agent such a write looks new (`host/src/devices/kernel.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A delay is no cure. Let a device's socket outlive the agent, so that nothing is sent twice. Whatever holds it must know where each request ends, replay them in order, and be safe if it dies too. The same for QEMU's sockets would end [H302](H302-an-agents-restart-pauses-guests.md).

## Test

The case [`dead_writer_resent_late`](../../crates/baton/tests/cases/dead_writer_resent_late.py) is expected to fail.
