# L42: the script for libvirt resumed a stale copy, if the source had gone on and then ended unseen

## How it showed

A tester of [L33's fix](L33-a-guest-runs-twice.md) dropped the last word of a migration, and ended the guest at the source while the script could not reach that. The script resumed the destination, and exited with 0. Synced writes were overwritten.

## Cause

It took a source that no longer lists the guest for one that has let go of it, even after `virsh` had failed.

## Fix

After such a failure it resumes only on proof: a persistent domain's definition is gone from the source, which only a move does. Otherwise it exits with 3.

## Test

`a_stale_copy_is_not_resumed_though_its_source_has_gone_on_and_ended_unseen`

## Cost

A transient domain that has moved, though `virsh` failed, stays paused until somebody looks.

## Review

A tester reran the first case with a real guest, with and without `--p2p`. The script exits with 3, the copy stays paused, and no record is overwritten. Reading the script found nothing more.
