# L320: an update of a VM's exports cut off the writes that an unplug waited for

## How it showed

A tester of clients found it beside [L270](L270-a-detach-ends-at-a-short-stall.md). A client sent 64 writes, and disconnected in order during a stall. While the disk's removal waited for them, another of the VM's disks was grown, or limited. None landed (D17). None had been acknowledged.

## Cause

An update sends the export without its leaving disks, and the agent then closes those. Only the removal waited for their writes.

## Fix

The wait and its limit belong to `Hosts`, and an update waits too.

## Tests

`an_update_of_the_vm_closes_no_leaving_disk_before_its_last_writes`.
The tester's script ended the stall only once the growth had returned, which now gets 503. With the growth in the background, it passes, and fails without the fix.

## Cost

For those 20 s at most, a growth or a new limit of another disk may get 503, and the host hears of a replica's move later.

## What a tester of the fix found

All 64 writes landed through a growth, a new limit, a plug, another unplug, a detach and a controller's restart.
