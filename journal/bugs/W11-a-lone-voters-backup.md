# W11: a backup from just after a salvage served alone

## How it showed

The backup named one voter. It elected itself with no witness, and served old data beside the true target.

The review that made the list found it.

## Cause

"All of its peers have vouched" is true of no peers.

## Fix

Without a reboot, [the bookmark](L1-old-disks.md) condemns the disk. After one, a lone voter is in doubt until the catalog has seen its disk, and every other shard on which the volume is placed has answered.
Any of those that has a later copy leads it to the present voters.
The catalog also tells it the version of the volume's placement. If that is later than its own, those shards may know nothing, and it stays in doubt.
After a mere restart, a lone voter now gives others the usual 3 s to speak.

## Tests

`a_backup_from_just_after_a_salvage_answers_nobody`, and `…_once_the_volume_has_moved`.

## Cost

If a salvaged volume's only node reboots before a second replica is built, it waits for those nodes and a controller, or for `baton node trust-disks`.
If the volume has been placed anew meanwhile, only that command helps. A restart of that node costs 3 s.

## Review

By reading. A lone voter takes any answer from the shards on which it was placed, even from one that has since been erased. So if the volume has left both, only the catalog's mark tells
an old disk, which it does unless the backup is from the last two seconds that the catalog saw. No other gap was found.

The placement's version was added for that gap. A tester restored a lone voter's backup after its volume had left all three of its nodes, with the new ones down. The read waited, and was right when they returned. Thirty lone voters on a rebooted node healed within 2 s of the others' return, also with a catalog that was lost and rebuilt. Nothing was found.
