# L277: a standby with read-only keys forgets its cluster once its backups are deleted

**Status:** open.

## How it showed

It was found while fixing [L276](L276-a-standby-without-a-hold.md). The standby's last backup and all later ones of its VM are deleted by hand, and another cluster backs up a VM of that name. The standby is overwritten with it (D6).

## Cause

Nothing in the repository is left to say which cluster the standby has followed.

## What a fix needs

The standby's record must name the cluster. Controllers of version 19 refuse a record with an unknown field, so that takes version 20. The `baton standby` commands of 0.2.0 would refuse such a record too, so it needs an upgrade step. It has not been tried, for lack of time.

## Tests

`a_standby_whose_clusters_backups_were_all_deleted_refuses_another_clusters` is expected to fail.
