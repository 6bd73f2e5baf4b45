# L132: backups still went under an empty mount point

**Status:** fixed in version 20.

## Problem

A tester of repositories unmounted a repository whose backups were made with `--snapshot`, or whose scheduled VMs were all stopped. L91's guard went by snapshots and jobs, and there were none to see.

## Decision

Before it copies anything, each backup has the catalog note its repository (`/v1/backup-places`). The guard asks for those notes first.
At first a lost catalog took the notes with it. They are now deposited on the nodes, as schedules are.

**Tests:** `repositories::faults::an_unmounted_repository_is_missed_though_its_backups_have_left_no_snapshot`.

**Cost:** One call for each backup, and a table in version 20. Until a repository's first backup after finalising, only snapshots and jobs tell of it.

## What a tester of the fix found

The guard held after every node was emptied in turn, and the catalog was rebuilt twice.

## The very first backup

No note can tell of a place that has had none. So a repository is not begun under a mount point of `/etc/fstab`, or of an operator's mount unit, while nothing is mounted there.
A unit's sandbox binds each writable folder onto itself, which looks like a mount. So a point that is on its parent's device is bare, unless it is meant to be a bind.

The label is also made with `If-None-Match`. Two first backups with different keys could each write it and read their own back, and one was then left under the wrong label.

**Tests:** `the_first_backup_does_not_go_under_a_mount_point_on_which_nothing_is_mounted`, and `of_two_that_begin_a_repository_at_once_with_different_keys_only_one_opens_it`.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `an_unmounted_repository_that_has_left_no_snapshot_is_missed_after_an_upgrade_from_19` tests it.

A tester tried ten spellings. One got past: a mount point that is a link, with the repository given by its real path. That is mended.

The check of mount points refused nine spellings of a place, by links, `..`, spaces and subfolders, and `--new-repository` too. It missed a mount point that `fstab` names by a link, which has since been mended.
