# L270: a detach cut off the last writes of a host that still answered

## How it showed

A reviewer of the admitted limits found it by reading. A client disconnects in order, and its writes stall for over a second, which B7 allows. A detach drops them (D17). None had been acknowledged.

The tester of [L230](L230-a-detach-cuts-off-the-last-writes.md) showed a second way: another of the VM's disks has no majority. Then 10 of a healthy disk's 48 MiB landed.

## Cause

The controller watched the volumes' logs, and gave up after a second in which it saw no write land.

## Fix

It no longer watches the logs. It waits while the agent answers and has such writes, up to 20 s from the call's first try. That deadline is kept until the fence is committed, so a later try can't start it afresh. An agent that is silent for 400 ms is still fenced at once, since it can't be told from a dead one.

## Tests

`a_detach_outwaits_the_longest_stall_that_is_allowed` and `a_host_that_never_finishes_puts_each_fence_off_only_once`. They test the new wait alone, on a paused clock, since a pause of 400 ms would fail a test with a host.

## Cost

A detach gets 503 for up to 20 s if a live host has such writes and can't land them. Each controller counts that time for itself.
