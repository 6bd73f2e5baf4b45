# L90: a passing read error made `prune` erase a kept backup's data

**Status:** fixed.

## Problem

A tester of workers made `stat` fail for a manifest and its receipt. `object_store` leaves such files out of a folder's listing. So `prune` swept that backup's data, `verify` called all well, and `restore` took an older one.

## Decision

Folders are listed by `backup/listing.rs`, which leaves out only what does not exist. A manifest that can't be read stops its VM's sweep.

**Tests:** `repositories::faults::a_backup_that_cannot_be_looked_at_for_a_time_is_not_taken_for_deleted`.

**Cost:** None.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
