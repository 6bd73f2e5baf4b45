# L91: backups went under the mount point, and were reported as made

**Status:** fixed.

## Problem

A tester of workers unmounted the repository. The worker began a new one in the empty folder. With the mount away for only part of a backup, that backup was listed without some of its packs.

## Decision

A running worker never begins a repository. Nor does a command, if the cluster has a snapshot or a job that tells of backups to that place; `backup create --new-repository` overrides that. A backup looks for all of its objects before it is listed, and for the repository's label afterwards.

**Tests:** `repositories::workers::no_repository_is_begun_in_place_of_one_that_is_unmounted`, and `a_backup_whose_objects_vanish_as_it_runs_is_not_listed`.

**Cost:** Whoever erases a repository on purpose needs that option once. Nothing can tell that a cluster's very first backup goes to an unmounted folder, or that a stray repository lies under the mount point already.

## What a tester of the fix found

Backups made only with `--snapshot` still went under the mount point (L132).
