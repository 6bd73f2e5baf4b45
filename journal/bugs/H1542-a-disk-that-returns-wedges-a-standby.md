# H1542: a disk that returned wedged a standby

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A standby gave a disk up to another, and got it back in an update that was cut short. It could then be neither promoted, updated nor deleted.

## Cause

Undoing the update went by names, and so reverted the new volume to a snapshot of the old one.

## Fix

Only a volume whose id is in the snapshot is reverted. Any other is the unfinished update's.

## What it cost

One more call in an update.

## Tests

`a_standby_that_has_given_a_disk_up_and_is_getting_it_back_can_be_promoted`.
