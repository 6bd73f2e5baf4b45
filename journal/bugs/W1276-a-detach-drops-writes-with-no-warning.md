# W1276: a detach dropped a socket client's last writes with no warning

## Status

Fixed.

## Who found it

An independent tester, trying to break the fix of L920.

## How it showed

An NBD client wrote 16 MiB and disconnected. The detach had waited 3 s for those writes when the agent paused for a second. The detach answered 204, 14 MiB never landed, and nothing warned.

## Cause

The wait ended as soon as an agent with no devices was silent, and warned only for one that had devices.

## Fix

An agent that answers a later question first is known to have writes left, and the detach waits 10 s for it, unless it is forced. A wait that ends for an agent's silence always warns.

## What it cost

A detach from a host that has frozen just before warns, though that may have had no writes left.

## Tests

`a_detach_that_gives_up_on_a_silent_agents_writes_says_so`, and the case [`detach_drops_writes_with_no_warning`](../../crates/baton/tests/cases/detach_drops_writes_with_no_warning.sh).
