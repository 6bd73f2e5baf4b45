# W350: W5 was back for a backup that was copied back in place

## How it showed

A tester of the fixes found it. A restored controller answered from its old catalog beside one stale node, as in [W5](W5-old-catalog-closes-disks.md).

## Cause

With no runtime folder the bookmark is in `data`, where a copy in place keeps its inode and time of birth.

## Fix

The mark's file also records when the bookmark last changed, which no copy can keep.
To count every start with no runtime folder as a reboot would have held calls after plain restarts.
[W353](W353-a-backup-from-before-the-upgrade.md) is left.

## Tests

`an_old_catalog_that_one_stale_node_vouches_for_answers_no_call`, which has its first steps back.

## Cost

A start counts as a reboot after a change of the bookmark's owner or mode, or a kill between the two writes. Each commit costs an `fstat`.
