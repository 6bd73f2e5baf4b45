# H964: a reload with a bad group ends the agent

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`socket_group` was changed to a group that the agent's user is not in. `baton host restart` then ended the agent, and closed its guests' connections.

## Cause

The successor sets the sockets' group only after the `exec`, when there is no way back (`host/src/handover/successor.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Do all that can fail before the `exec`.

## Test

The case [`restart_with_another_group`](../../crates/baton/tests/cases/restart_with_another_group.sh) is expected to fail.
