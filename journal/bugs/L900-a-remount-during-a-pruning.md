# L900: a remount during a pruning deleted the data of every backup

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The repository's file system was unmounted lazily and mounted again while `backup prune` ran with no rule. It deleted the files of a VM's only backup, and exited with 0.

## Cause

The sweep listed the data, and then the manifests twice, each by its path. A missing folder listed as empty, so nothing seemed to be needed. The deletions came after the mount.

## Fix

A job uses a folder through one handle, and an absence must be [confirmed](../absence-in-a-repository.md), in a bucket too. Nothing is freed while the folder of manifests is missing, or while a manifest is a link that leads nowhere.

## What it cost

A plain `umount` is refused while a job runs. An absence takes two more calls.

## Tests

`a_job_stays_with_its_folder_though_another_takes_its_path`, `a_bucket_that_seems_empty_for_any_part_of_a_pruning_loses_nothing_that_is_kept` and `data_is_not_swept_while_its_manifests_are_out_of_sight`.
