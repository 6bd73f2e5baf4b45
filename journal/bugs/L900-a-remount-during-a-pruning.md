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

In a bucket, an empty listing frees nothing, however often it is given. Each VM has an empty object, `backups/anchor`, which is stored before a backup and before a deletion, and a listing without any root must have that.
A manifest counts as missing only if a listing has its receipt alone. A page that the listing of data has does not count as missing.

## What it cost

A plain `umount` is refused while a job runs. An absence takes two more calls.

In a bucket, a backup and a deletion each take one more call, and a VM whose backups are all deleted stays listed. If an earlier release has deleted a VM's last backup and not swept, its data stays until an operator stores the anchor.

A bucket whose listing has some of a VM's roots, and leaves out both a manifest and its receipt, looks exactly like one from which that backup was deleted. The guide requires true listings.

## Tests

`a_job_stays_with_its_folder_though_another_takes_its_path`, `a_bucket_that_seems_empty_for_any_part_of_a_pruning_loses_nothing_that_is_kept` and `data_is_not_swept_while_its_manifests_are_out_of_sight`.

Also `a_bucket_that_shows_its_label_and_hides_the_rest_loses_nothing_that_is_kept` and `the_deletion_of_a_vms_last_backup_frees_all_of_its_data_in_a_bucket`.
