# H120: a hung worker renewed its claim for ever

**Status:** fixed.

## Problem

A tester of workers hung one worker's mount. It renewed its claim whether or not the backup got anywhere, and ignored SIGTERM.

## Decision

A worker gives its job back after 90 s with no progress, or ten minutes for a bucket, where one request may take five. Signals cut its waits for the storage short. It takes no more jobs while the storage hangs (H123).

**Tests:** `repositories::workers::a_worker_whose_storage_hangs_gives_its_job_back`.

**Cost:** A job that waits that long behind a manual backup of its VM fails, and is tried again.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
