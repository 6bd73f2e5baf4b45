# H241: after a rebuild, a follower took its new volume for a stranger's

A tester who checked a record of requests against the promises found it.

## How it showed

The catalog was lost while a follower made a standby's volumes. That VM never got a standby (O6, D6).

## Cause

Only the catalog knew a volume's creator until the standby's record listed it.

## Fix

A rebuild gives a standby each volume that its unfinished update names, if the log shows that nobody has ever had it.

## Tests

`a_volume_that_a_follower_had_just_made_is_its_own_after_a_rebuild`.

## Cost

Someone else's volume of that name and size is taken too, if it is blank and was never attached.

## What a tester of the fix found

16 standbys of three disks went through four rebuilds in mid-update, with followers of both releases. Each was promoted with every disk from one backup.
