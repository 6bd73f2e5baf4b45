# W458: a restore dropped a volume's limits

## How it showed

A volume with limits was backed up and restored, and had none. Nor had a standby's.

## Cause

A manifest had only each disk's name and size.

## Fix

It has the limits too. Those are all the settings that a volume has: its serial number follows from its name, and its slot from the attachment. A snapshot shows its volumes' limits, so a deleted volume's are known as well.

A restore sets them last, so that they don't slow it. A standby sets them with each update, so that a promotion needs no repository.

## Tests

`restored_volumes_and_a_standbys_have_the_limits_that_were_backed_up`

## Cost

A standby's later updates are held to the VM's limits, as the writes that they repeat were.
