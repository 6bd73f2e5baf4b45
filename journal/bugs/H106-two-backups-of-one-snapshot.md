# H106: one backup closed the export that another was reading

**Status:** fixed.

## Problem

A tester of backups backed up one snapshot to two repositories from one host. Both got the same export, and the first to end closed it.

## Decision

`backup create --snapshot` takes the turn that `snapshot backup` takes.

**Tests:** `repositories::faults::two_backups_of_one_snapshot_on_one_host_both_end_well`.

**Cost:** Such backups run one after the other.

## What a tester of the fix found

Seven backups of one snapshot at once had no error.
