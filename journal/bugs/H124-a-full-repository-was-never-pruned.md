# H124: workers never pruned a full repository

**Status:** fixed.

## Problem

A tester of workers filled a repository, and lowered `--keep-last`. Workers pruned only after a backup had succeeded, and none fitted.

## Decision

They also prune after a backup that found no room.

**Tests:** `repositories::workers::a_worker_prunes_a_repository_that_is_too_full_for_a_backup`.

**Cost:** None.

## What a tester of the fix found

A full bucket was still never pruned (H177).
