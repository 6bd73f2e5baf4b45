# H1300: agents that fail as they start keep a guest hanging for ever

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After a crash, each next agent failed as it started, twice a second. After 45 s a QEMU's write still hung, and its monitor did not answer.

## Cause

The holder began its 15 s anew after any caller, though that had only asked for the list.

## Fix

It does so only after an agent that has sent it a connection to keep, which is the last step of a start. The packets are unchanged.

## What it cost

Nothing.

## Tests

The case `failing_agents_keep_a_guest_hanging`.
