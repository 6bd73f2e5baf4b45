# L901: a remount expired a deleted volume's last backup

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The repository was remounted while `backup prune --keep-last 1` read the manifests. It deleted the last backup of a volume that no longer existed.

## Cause

A manifest that was not found belonged to no volume, so no rule kept it, and it expired. Restores and `verify` passed over such a backup in the same way.

## Fix

[L900's](L900-a-remount-during-a-pruning.md). Also, a backup whose manifest is not found no longer expires.

## What it cost

Nothing more.

## Tests

`a_bucket_that_seems_empty_for_any_part_of_a_pruning_loses_nothing_that_is_kept` and `a_bucket_that_seems_empty_for_a_time_fails_a_reader_but_never_misleads_it`.
