# T9: in a switch, a sound disk waits for another of the VM's disks

**Open. It can't be prevented without breaking P6.**

## How it showed

The outside check stopped two nodes of one of a VM's disks during a migration. The destination's writes to another disk, whose three nodes were well, had no answer until those returned.

## Cause

The destination acknowledges no write until its claim is committed on every disk.

## Why no fix is possible

Take disks A and B with no node in common, and an open migration. Cut the network in two: A's nodes and the destination on one side, B's nodes and the source on the other. Each host has a whole volume in reach.
If P4 held for each volume alone, the destination's write to A would be acknowledged within 10 s, and so would the source's next write to B, after that. P6 forbids just this. So one of the two must wait for as long as the cut lasts.
From A's side, that cut looks the same as B's nodes being down, unless the source's agent can be asked. Its promise to write no more would do, but P6 would then rest on a host's word, and not on the fence.

A design can only choose who waits. B could serve the source under a lease from A, and A then switch alone once that had run out. But the source's writes to B would wait whenever A had no majority, for all the minutes of a migration.
As it is, only the destination waits, and only if the majority is missing at the switch.

## What is done

Reads go on until a disk has a few MiB of writes waiting ([T22](T22-reads-behind-a-switch.md)). No write gets an error, and all are answered once the majority is back. The wait holds up no other VM ([T3](T3-one-long-request.md)).

## Test

Expected to fail: `in_a_switch_a_sound_disk_does_not_wait_for_one_that_has_no_majority`.

## Cost

None.

## Review

A tester checked the argument. It holds for the cut that it describes: B can't refuse the source instead, since it can't know that the destination has written. But "that cut looks the same as B's nodes being down" is true only if the source's host is out of reach as well. In the case that was seen it was not, and its agent could have promised to write no more. That would rest P6 on a host's word, where it now rests on the nodes alone. The file should say that this is why it is not done.

## A second look

The argument was checked again, and nothing was built. A held migration's `Yield` is no way round: it lies in the lead volume's log, and the other disks can't see it. If they took the source's word instead, a source that went on writing would break P6.
T22 stays with it, since NBD gives no way to reach a read behind writes that have not been taken.
