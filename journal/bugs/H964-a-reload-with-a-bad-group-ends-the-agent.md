# H964: a reload with a bad group ends the agent

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`socket_group` was changed to a group that the agent's user is not in. `baton host restart` then ended the agent, and closed its guests' connections.

## Cause

The successor sets the sockets' group only after the `exec`, when there is no way back (`host/src/handover/successor.rs`).

## Fix

When the successor is asked whether it can take over, it gives a file of its own to that group. If the kernel refuses, so does it, and the agent goes on.
It is not asked that before `systemctl restart`, which may give it other groups.

## What it cost

Nothing.

## Tests

The case [`restart_with_another_group`](../../crates/baton/tests/cases/restart_with_another_group.sh).
