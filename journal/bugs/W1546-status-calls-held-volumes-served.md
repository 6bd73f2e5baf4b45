# W1546: status calls held volumes served

## Status

Fixed. No release had it.

## Who found it

An independent tester.

## How it showed

A node had rebooted, and could not reach one of its peers. That peer's drive then hung. No write was answered, but `status` counted every volume as served.

## Cause

The first fix of [W944](W944-status-calls-served-volumes-held.md) asked whether the target reaches the third replica, and not whether that one votes and can commit.

## Fix

That rule is gone. Such a volume counts as held unless its target has shown otherwise, as W944's file says.

## What it cost

See there.

## Tests

The case [`status_calls_held_volumes_served`](../../crates/baton/tests/cases/status_calls_held_volumes_served.sh).
