# What a backup job's times vouch for

**Status:** current.

## Problem

A job was "on time" by a bare timestamp under a VM's name. Nothing tied that to the clock (W172), to the VM's volumes (W173), or to the VM's life beyond one attachment (W174).

## Options

| | Option | |
| --- | --- | --- |
| Clock | Erase times from the future | A slow controller would erase each of a right one's. Backups would follow each other, and push the old ones out of `--keep-last`. |
| | Ignore them when reading | Chosen. Up to a minute, or half a period, counts as skew. |
| Identity | The attachment's id | It changes at each restart, and not when a disk is swapped. |
| | The volumes' ids | Chosen. |
| Detach | Report a job that is long unclaimed | A VM that runs briefly escapes, and so does one whose workers fail. |
| | Keep the job, unlisted | Chosen. For 35 days or two periods, so that it covers a monthly VM, and short-lived names don't pile up. |

## Decision

A job compares its volumes with the attachment's at each survey, claim, report and listing. One that 0.2.0 stored takes them from the snapshot that its last backup left.

The two new fields are set only from version 20. Before that, the volumes are taken from that snapshot at each reading, and a detach deletes the job. So W174 is fixed only once the cluster is finalised.
At first they were set before finalising too, since 0.2.0 ignores them. That broke the rule that a cluster writes only its own version.

## What went wrong

The first design took a name for a VM, and the row's life for the VM's. Jobs still don't outlast a lost catalog: every VM is then due at once, and overdue one and a half periods later.
