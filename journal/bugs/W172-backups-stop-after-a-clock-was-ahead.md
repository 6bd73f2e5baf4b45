# W172: scheduled backups stop after a controller's clock was ahead

**Status:** fixed.

## Problem

A tester of workers set a controller's clock 30 days ahead for a few seconds. No backup was due from then on, and the job was "on time" (D5, C8). It believed times that were later than now.

## Decision

A backup, failure or claim from the future delays nothing, and such a backup is overdue: see [the design](../what-a-job-vouches-for.md).

**Test:** `no_time_from_the_future_delays_a_backup_or_hides_that_it_is_overdue`, in `control/src/backups/job.rs`.

**Cost:** A controller whose clock is over a minute behind the others' calls their fresh backups overdue, and their workers dead.

## What a tester of the fix found

The stop is reported, but its remedy can cost every backup (H191).
