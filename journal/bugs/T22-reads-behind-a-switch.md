# T22: reads wait behind the writes that wait for a switch

**Open, as part of [T9](T9-a-switch-waits-for-every-disk.md), whose test and known issue it shares.**

## How it showed

A tester left a VM's lead volume without a majority in a switch, and sent 2 MiB of writes to its sound disk. A read of that disk then had no answer, though the documents said that reads go on.

## Cause

Those writes must wait, and the agent takes no more of a disk's requests while it holds that many.

## Fix

None but the documents'. QEMU has one connection to a disk, on which a read stands behind writes that have not been taken. To reach it the agent would have to take all that a guest cares to send, and its memory is bounded.

## Cost

None, since no code was changed.

## Review

There is no change to review.
