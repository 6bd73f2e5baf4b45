# H121: one unreadable object ended `verify` with no verdicts

**Status:** fixed.

## Problem

A tester of workers made one file give EIO. That counted as a failure of the whole storage.

## Decision

If the repository's label can still be read, the failure is that object's. `verify` names it and goes on, a backup sends its data again, and `list` and `prune` go on with the rest.

**Tests:** `repositories::faults::an_object_that_cannot_be_read_is_one_finding_among_the_verdicts`.

**Cost:** A read from a bucket that is down takes twice as long to fail.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
