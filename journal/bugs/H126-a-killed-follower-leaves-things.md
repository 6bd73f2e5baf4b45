# H126: a follower that is cut short leaves a snapshot or a volume

A tester of workers found it.

## How it showed

A follower that was killed just after an update left the earlier snapshot for good. One that was killed just after making a volume left that through `standby delete`, and it blocked the next standby.

## Cause

The record drops a snapshot's name before that is deleted, and gets a volume's id only after that is made.

## Fix

`delete`, `promote`, and a follower that starts or has failed, delete the volumes' `standby-…` snapshots that the record does not name.
Before an unfinished update is dropped, the volumes that it has made are recorded. Their creator tells them from others.

## Tests

In `standbys.rs`, the two `a_standbys_deletion_takes_…`, and `a_follower_and_a_promotion_take_such_a_snapshot_too_and_no_other`.

## Cost

A search of the snapshots for each volume. A rebuild of the catalog forgets an unrecorded volume's creator, so that empty volume must then be deleted by hand.
