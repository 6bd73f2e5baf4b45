# L904: a data disk that was restored twice passed for scratch

## Status

Fixed, except for a disk that is replaced twice by empty volumes.

## Who found it

An independent tester. The other two ways were found by reading.

## How it showed

An operator restored a lost data disk, saw that it was the wrong backup, and restored another. The worker then pruned the only backup with the disk's latest data.

## Cause

[H176's](H176-a-scratch-disk-ended-pruning.md) rule took any disk that was replaced twice for scratch. Two more rules deleted on too little evidence:

- A stopped VM's last backup was the newest of its day, so it pushed out the scheduled one. A VM is often stopped just because its data has gone bad.
- A shared pack proved that two backups of 0.2.0 were of one volume. A namesake from the same image shares packs too, if it resumes a run whose hold was left.

## Fix

- A snapshot says whether each volume `began_blank`, and the manifest records that. A disk is scratch only if it and both replacements are known to have. So no restore, import, standby, clone or salvage counts.
- A manifest records that it was made for a stop. The rules are applied with such backups, and again without them.
- A shared pack counts only if the later backup was built on a parent, and has no object of its own in the earlier one's runs. A backup that shares packs and fails that test stays, since those built on it may pass. To count no shared pack at all would have kept every backup of 0.2.0 for good, which is H360.

## What it cost

Scratch disks that are clones of a template keep the backups of each boot, as do those in manifests of 0.4.0 and earlier. Pruning names them. A VM that is often stopped keeps up to twice as many backups.

## What is left

A disk that is replaced twice by empty volumes is still scratch, whatever is then written to them. An import by 0.3.0 leaves no mark, and so passes for empty.

No rule can tell such a disk from scratch. Both are created empty, written by the VM, and replaced under one name, so their manifests are alike. H176's test demands that those backups expire.
A disk that has outlived a restart of its VM could be spared, but a data disk need not have. Only the operator's word, or keeping every scratch disk's backups, would end it.

## Tests

`a_disk_is_scratch_only_if_it_and_both_of_its_replacements_began_blank`, `a_disk_that_is_replaced_by_one_with_data_is_not_taken_for_scratch`, `the_backup_of_a_stopped_vm_pushes_out_no_scheduled_one`,
`a_stopped_vms_last_backup_leaves_the_scheduled_one_before_it` and `a_backup_without_identities_outlives_a_namesake_that_has_resumed_its_run`.

For what is left, `a_data_disk_that_is_replaced_twice_by_empty_volumes_keeps_its_last_backup` is expected to fail.
