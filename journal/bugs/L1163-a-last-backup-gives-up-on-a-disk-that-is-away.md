# L1163: a last backup gives up on a disk that is away

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Two nodes of a VM's data disk were down for a minute, and the VM was stopped one disk at a time. The backup between the calls left that disk out, and so did the last one. The nodes returned, no backup followed, and `status` was ok. A restore by name was refused from then on. A plain `remove-disk` did the same, if the nodes failed before a worker got to it. 0.4.0 loses those writes too, by L906.

## Cause

The backup in between notes the disk as unplugged, though it lacks it. `Members::add` (`baton/src/backups/membership.rs`) then no longer insists on it, and the job has dropped it too.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

A backup that leaves a disk out should not settle what is owed.

## Test

The case [`last_backup_gives_up_on_a_disk`](../../crates/baton/tests/cases/last_backup_gives_up_on_a_disk.sh) is expected to fail.
