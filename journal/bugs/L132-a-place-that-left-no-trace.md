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
