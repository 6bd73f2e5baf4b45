# L92: a worker pruned by a rule that had been withdrawn

**Status:** fixed.

## Problem

A tester of workers raised `--keep-last`, or deleted the schedule, while a backup ran. The worker pruned by the rule as of its claim.

## Decision

It reads the schedules again just before it deletes, and deletes nothing if the rule has changed.

**Tests:** `repositories::workers::a_worker_does_not_prune_by_a_rule_that_has_been_withdrawn`.

**Cost:** A listing of the schedules for each pruning. A change that comes once the deletions have begun does not stop them.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
