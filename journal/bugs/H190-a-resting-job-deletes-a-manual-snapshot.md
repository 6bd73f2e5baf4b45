# H190: a resting job deletes a manual backup's snapshot

**Status:** fixed.

## Problem

A tester of reports backed a detached VM up by hand, and moved the default schedule to another repository. The backup's snapshot was deleted, so the next was a full one (D4, D1). Since the fix of W174, a job deleted its VM's snapshots when it began to rest, and again when it ended.

## Decision

A job that already rests deletes no snapshot.

**Test:** `repositories::times::the_end_of_a_resting_job_leaves_the_snapshot_of_a_manual_backup`.

**Cost:** None.
