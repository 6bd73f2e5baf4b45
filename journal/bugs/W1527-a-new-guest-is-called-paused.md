# W1527: `status` calls a running guest paused

## Status

Fixed. It came with the fix of [W945](W945-a-paused-guest-is-shown-as-well.md), and was in no release.

## Who found it

An independent tester.

## How it showed

A QEMU started within 20 s of its agent, and sent no request to one disk. `status` said that an I/O error had paused it.

## Cause

Any QEMU that dialled a restored export in that time was taken to dial again.

## Fix

Only a process that is older than the agent can dial again (`host/src/client/refusal.rs`).

## What it cost

Nothing.

## Tests

The case `new_guest_is_called_paused`, and `a_process_that_has_started_after_this_one_is_younger`.
