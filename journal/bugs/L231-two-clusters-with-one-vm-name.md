# L231: a standby or a restore took another cluster's VM of the same name

## How it showed

It was found by reading, and shown on three real clusters. Two back up a VM named `vm` to one repository. The standby of one is overwritten with the other's data, and `backup restore vm` gives whichever came last (D6).

## Cause

Both went by the name and the date alone. Pruning already counted each volume's backups apart.

## Fix

A volume's identity in a backup names its cluster. A standby applies no backup from another cluster than its last one's.

A restore can't be as strict, since a VM that has failed over is rightly backed up from its new cluster. So a backup notes it if another cluster's has come since its own last one. From then on, and until one cluster's backups are gone, a restore needs an id, and no new standby begins.

Until the first cluster's next backup, the second's can't be told from a failover, and a restore takes it. Backups of release 0.2.0 name no cluster.

## Tests

`neither_a_standby_nor_a_restore_takes_another_clusters_vm_for_its_own`, and `a_name_is_in_doubt_from_when_two_clusters_take_turns_until_ones_backups_are_gone`.

## Cost

A standby on a third cluster must be deleted and followed afresh after a failover. So must one whose cluster has both replaced its authority and lost the snapshot of the last backup.

## What a tester of the fix found

Two clusters were told apart with up to 15 backups between their turns, and a standby survived a plain replacement of the authority.

- With 16 or more between, they were not: [W345](W345-namesakes-at-two-paces.md).
- The fix caused [H390](H390-a-standby-calls-its-own-cluster-foreign.md). Its cure also removes the second cost above.
- By reading, a standby with read-only keys was not protected: [L276](L276-a-standby-without-a-hold.md).
