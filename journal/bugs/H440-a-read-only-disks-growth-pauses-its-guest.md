# H440: growing a read-only disk paused its guest for 6 s

## How it showed

A tester of clients ran `volume grow --domain` on a disk that the guest has read-only. The guest stood still for 6.3 s (D21), and the error blamed the agent.

## Cause

QEMU resizes no such disk. The command took that refusal for a QEMU that had yet to connect anew, and tried again for as long as it may pause a guest.

## Fix

It refuses such a disk before it changes anything. By reading, any other lasting refusal of QEMU's still costs that pause.

## Tests

`growth_refuses_a_read_only_disk_before_it_touches_the_guest`.

## Cost

The command, which failed anyway, no longer grows the volume first.

## What a tester of the fix found

The finder's script passed, with no pause.
