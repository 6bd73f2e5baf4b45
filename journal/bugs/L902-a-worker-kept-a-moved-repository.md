# L902: a worker went on writing where the repository's path used to lead

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The repository's path was a link. The operator copied the repository, and turned the link. The worker reported backups as made, but they were only in the old copy.

## Cause

The path was resolved once, when the process began. So it was in `standby follow`.

## Fix

Each job of a worker and each round of a follower opens the path anew, and neither has a handle in between. As a backup ends, it opens the path once more, and fails unless its manifest is there.

## What it cost

A follower reads the label in each round, and a backup makes one more call.

## Tests

`a_backup_counts_as_made_only_where_the_repositorys_path_leads` and `a_worker_and_a_follower_go_where_the_repositorys_path_now_leads`.
