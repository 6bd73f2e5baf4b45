# W174: a VM that is stopped now and then is never overdue

**Status:** fixed from version 20. Until a cluster is finalised, a detach still deletes the job.

## Problem

A tester of workers stopped the only worker, and detached a VM briefly in each period. Its backup grew four periods old, and `status` stayed `ok` (D5, O10). Each detach deleted the job, and with it the backup's age.

## Decision

A detached VM's job rests, and keeps its times: see [the design](../what-a-job-vouches-for.md).

**Test:** `repositories::workers::a_vm_that_is_often_stopped_is_overdue_all_the_same`.

**Cost:** A row for 35 days for each VM that has been detached, which surveys read. A page of jobs can be short, with a `next`. A new field in the job's row.

## What a tester of the fix found

They held for jobs that 0.2.0 had stored, but brought in W210 and H190.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `a_job_keeps_its_times_through_a_detach_after_an_upgrade_from_19` tests it.
