# L235: a dead guest's write on a block device can still look new

## How it showed

**Open.** It is what remains of [L234](L234-a-device-keeps-a-dead-guests-write.md), and was found while fixing that. A second attempt on the same connections still applies the first guest's write (P9) if:

- the source wrote nothing after the write reached the agent, or after the kernel sent it again to a restarted one;
- `switch` or `finish` came within a second of the source's first later write; or
- the migration began at version 18 or 19.

## Cause

In the first case, both agents and every log see just what they see in a good migration: the source's writes, then the destination's, then a yield.

## Fix

L234's count was built, and can't tell these apart. A time limit on held writes would fail a good guest's whenever the source is slow to yield.
The next to try is the source's libvirt: if it says that the guest runs there, with no job, while a write waits, the source could abort.

## Tests

`a_dead_guests_write_is_not_applied_though_it_came_after_the_sources_last`, which is expected to fail.

## What a tester of the fix found

On real devices, a second held write lands if it and the source's last write fall between two of the agent's questions, which are a second apart. To ask as each write arrives would narrow that to a round trip.
