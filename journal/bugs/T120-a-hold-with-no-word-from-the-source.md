# T120: without libvirt, or with a dead source, a destination's writes wait for a call

## How it showed

**Open.** A review of admitted limits found it. With the default hold they wait for `switch` or `finish`, and so for a controller and its catalog (B7, A5, C9).

## Cause

Nothing can say that the guest has left.

## Fix

None is safe if the source has written since `begin`. In one history the guest wrote and then migrated. In the other it migrated, was resumed at the source by mistake, and wrote. The logs are the same, and the second's held writes would overwrite acknowledged ones ([L33](L33-a-guest-runs-twice.md)).

A dead source that has not written could be fenced by the destination, one disk at a time. But a destination could then take a disk from a living source though the migration is aborted, which is [K22](K22-a-destination-takes-a-disk.md).

A caller that keeps the destination paused says `hold_writes: false`, and waits for nothing. Both recipes do.

## Tests

`a_busy_guests_destination_needs_no_call_though_its_source_has_no_libvirt`, which is expected to fail.

## What a reviewer found

The argument holds for a source that has written. For a dead one that has not, it needs several disks: with one, the volume's own log could take the claim if nothing has been written since the beginning. That fix has not been tried.
