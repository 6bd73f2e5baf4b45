# W173: a new VM inherits its namesake's last backup

**Status:** fixed.

## Problem

A tester of workers deleted a VM, and made another of that name. It was "on time", and had no backup for up to a period (D5). A job knew its VM only by name.

## Decision

A job knows its VM's volumes, and a backup that lacks one does not count: see [the design](../what-a-job-vouches-for.md).

**Tests:** `repositories::workers::a_new_vm_does_not_inherit_the_last_backup_of_its_namesake`, and `a_backup_that_began_before_the_vm_had_a_volume_does_not_count`.

**Cost:** One more backup when a VM gains a disk. A new field in the job's row, from version 20. Before that, the last backup's snapshot tells its volumes, unless it has been deleted.

## What a tester of the fix found

They held for jobs that 0.2.0 had stored, but brought in W210 and H190.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `a_job_knows_its_last_backups_volumes_without_its_snapshot_after_an_upgrade_from_19` tests it.
