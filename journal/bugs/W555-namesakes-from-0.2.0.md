# W555: a restore by name took a namesake from before clusters were recorded

## Status

Fixed, but for packs that one cluster could have stored too: see the end. That argument has stood a tester's attack, and is among the limits.

## How it showed

It is what the fix of [W451](W451-a-restore-takes-a-namesake.md) left. Two clusters had backed up one name to one repository. The earlier one's backups were all from 0.2.0, and the later one's first was from 0.2.0 or 0.3.0.
A restore by name gave the later one's VM, and exited with 0 (D6).

## Cause

Backups of 0.2.0 name no cluster. They counted as one cluster's, and as that of the backup that 0.3.0 made next.

## Fix

A manifest of 0.2.0 has no id of a volume, a VM or a parent. Its snapshot's number and name are much the same on any two clusters. But a backup builds only on one whose snapshot its own cluster still has, and each pack's name begins with the random *run* of the backup that stored it.
So two backups that have packs of one run are one cluster's. A disk's untouched data ties its first backup to its last, whatever was pruned between them. `backup/makers.rs` joins those ties with the bases that 0.3.0 recorded. Dates now decide only within such a group.

Guesses from dates and numbers still put old backups in order, for listing and pruning. They no longer show whose a backup is. A new backup names each old one that it is proven to follow, and from then on no map is read.

## Tests

The backup crate's `tests::order::second_release`. Its stories fail if any run counts as a tie.

## Cost

After a `--full` of 0.2.0, or a backup that shares no data with the one before, a restore needs an id. Each backup warns of that until one is made with `--supersedes`.

## What went wrong

To spare single clusters that cost, the cluster that had made the newest backup was at first exempt from the doubt. A tester restored a lost cluster's VM there, and got the namesake.

Shared runs looked like proof. But 0.2.0 resumed a run whose hold was left: by a backup that was killed as it ended, or by keys that could not delete. Any cluster's backup did so, and two VMs from one image then share packs.
So a run counts only if one backup has all of its packs, and each other user has provably built on something.

That leaves two VMs from one image with such a run, once pruning has deleted each backup that shows it, and if the remaining packs of one are all among the other's. One cluster could have stored the same packs.

## What a tester found

Two clusters of 0.2.0 each made three backups of one name, from one image. A restore by name was refused. The first fix still gave the asking cluster its own namesake, with exit 0, and that exemption has gone.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `two_vms_from_one_image_are_in_doubt_though_pruning…` is expected to fail.
