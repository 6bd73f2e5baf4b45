# L277: a standby with read-only keys forgot its cluster once its backups were deleted

## How it showed

It was found while fixing [L276](L276-a-standby-without-a-hold.md). The standby's last backup and all later ones of its VM are deleted by hand, and another cluster backs up a VM of that name. The standby is overwritten with it (D6).

## Cause

Nothing in the repository was left to say which cluster the standby has followed.

## Fix

From version 20, each update stores its backup's cluster in the standby's record, and a backup of any other is refused. Controllers of version 19 refuse a record with an unknown field. At first that left a standby unprotected until its first update after finalising.
Since [W380](W380-a-standby-of-0.2.0-takes-a-namesake.md)'s fix, one that knows nothing stops until a backup is accepted by its id.

## Tests

`a_standby_whose_clusters_backups_were_all_deleted_refuses_another_clusters`, and `a_standbys_record_names_its_cluster_only_once_finalised`. The first has a twin at version 19.

## Cost

One more field in the record. The `baton standby` commands of 0.2.0 can't read a record that has it.

## What a tester of the fix found

Three standbys followed through an upgrade, rebuilds, replaced authorities, full backups and restores, and then refused another cluster's backup. One that 0.2.0 made is still applied, which is W380.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). A record that 0.2.0 last updated still names no cluster.
