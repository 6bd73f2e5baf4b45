# L80: pruning kept the damaged backup, and deleted the whole one

**Status:** fixed.

## Problem

A tester of backups backed up one snapshot again with `--full`, after damage. The two sorted by their random endings, and pruning kept the one that sorted last, whole or not.

## Decision

A later backup of the same instant gets a higher ending. A backup expires only for a later one that restores whenever it does: see [the design](../whole-backups.md).

**Tests:** `repositories::faults::of_two_backups_of_one_snapshot_the_later_is_the_newest_and_the_whole_one_is_kept`, `the_last_whole_backup_is_spared_until_there_is_a_later_one` and `backups_of_one_snapshot_sort_as_they_were_made`.

**Cost:** Pruning fetches what changed between an expired backup and the next that stays.

## What a tester of the fix found

90 backups by both releases, with random damage and both releases' pruning, each restored exactly with both. Backups with one parent never moved the audit on (L130).
