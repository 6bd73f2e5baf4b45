# L96: a follower, or a repeated promotion, reverts what a VM has written

A tester of workers found both ways.

## How it showed

A refused update, or a promotion that was cut short, left a standby's volumes detached. A VM was started on them, wrote, and was stopped. The next update or promotion reverted them.

## Cause

`baton standby` took any detached volume for one that an update had half written.

## Fix

As for [L77](L77-a-promoted-standby-follows-again.md), it first looks at who had each volume last. If that was a VM, `follow` and `promote` refuse and name the way on, and `delete` keeps the volumes.
Such volumes can no longer be attached before their promotion ([W145](W145-a-half-written-standby-can-be-attached.md)).

## Tests

`a_vm_that_has_run_on_a_standby_that_was_left_detached_keeps_its_writes`.

## Cost

One more call for each volume, in each update.

## What a tester of the fix found

A rebuild or an export undid the guard (L126), and its advice did not work (H170).
