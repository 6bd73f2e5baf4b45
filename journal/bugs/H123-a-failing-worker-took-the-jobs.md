# H123: a worker that failed at once took most jobs from a healthy one

**Status:** fixed.

## Problem

A tester of workers made one of two workers' mounts read-only. It claimed and failed job after job, and each failure barred that job to both for a while. 18 of 24 VMs missed their backups.

## Decision

After a failure, a worker claims nothing until it has seen that it can write to the repository, and that its agent is up.
One that can't open its agent's sockets has none to try without a job. It rests for 15 s, and twice as long each time.

**Tests:** `repositories::workers::a_worker_whose_storage_fails_leaves_the_other_jobs_alone`, and `a_worker_that_cannot_open_its_agents_sockets_leaves_the_other_jobs_alone`.

**Cost:** One empty object is written and deleted after each failure. A worker whose sockets are mended may rest for 15 minutes more, unless it is restarted.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
