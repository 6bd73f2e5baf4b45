# H173: a snapshot that can't be deleted holds up the end of its job

A developer found it by reading.

## How it showed

While one snapshot's volume was unavailable, the VM's job outlived its schedule, or kept its old repository. The other snapshots stayed too.

## Cause

`delete_snapshots` stopped at its first failure, and the job could end only after it.

## Fix

The snapshots are deleted side by side. The job ends in any case, and those that are left are tried again, as for [H125](H125-the-end-of-a-job-breaks-a-backup.md).

## Tests

`a_job_ends_though_its_snapshots_are_out_of_reach_and_they_go_later`.

## Cost

If the controller restarts meanwhile, they must be deleted by hand.
