# L321: a controller that had just started cut off a healthy host's last writes

## How it showed

A tester of clients found it beside [L270](L270-a-detach-ends-at-a-short-stall.md). A client sent 64 writes, and disconnected in order. The controller restarted, and a detach got 204 at once. Two to four of the writes landed (D17). None had been acknowledged.

## Cause

A host that had yet to connect counted as silent.

## Fix

The detach first gives the host the time to dial, as `status` does.

## Tests

`a_new_controller_gives_up_on_no_host_that_has_had_no_time_to_dial`.

## Cost

A dead host's detach takes up to 1.5 s longer, just after a controller's start.

## What a tester of the fix found

The finder's script passed.
