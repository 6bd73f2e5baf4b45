# H1571: an agent of 0.3.0 lost its controller at each migration

## Status

Fixed. It came from the fix of L1522, and was in no release.

## Who found it

The test suite, in one run of two.

## How it showed

During an upgrade from 0.3.0, `status` called a host that had yet to be upgraded not connected. With that question repeated, 106 answers of 200 did.

## Cause

Each `begin` asked the source whether its attachment was superseded, by a command of version 21. An agent of 0.3.0 can't read that, and hangs up.

## Fix

The question is asked only from version 21.

## What it cost

At version 20 a superseded guest can still be migrated, as in L1522, and a repeated attach gets no 409.

## Tests

`so_does_every_member_of_the_oldest_release_that_is_served`, unchanged, fails now and then without the fix.
