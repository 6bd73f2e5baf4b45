# H102: backups stopped after a salvage

**Status:** fixed.

## Problem

A tester of backups salvaged a volume. Its backups' snapshot stayed with the old volume, where it can't be deleted without a majority. Backups had two names for their snapshots, so the second one after the salvage failed, and all later ones.

## Decision

There are eight names. A backup passes over one that it can't free, and tries briefly to delete that snapshot when it ends.

**Tests:** `repositories::faults::backups_go_on_after_a_salvage_though_the_old_volume_keeps_its_snapshot`.

**Cost:** Six more `GET`s for each backup, and a few seconds while such a snapshot stays. After seven salvages within one VM, an old volume must be deleted.

## What a tester of the fix found

The change was read, and its case passed. No new variant was run.
