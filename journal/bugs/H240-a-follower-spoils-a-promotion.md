# H240: an overtaken follower attached a promoted standby's volumes

A tester who checked a record of requests against the promises found it.

## How it showed

A follower was paused between its save and its attach. The promotion then exited with 4, or the VM's attach got 409 (D6).

## Cause

The follower checked its turn only after the attach.

## Fix

The attach's own transaction reads the standby's record, and admits only the update that it names.

## Tests

`an_overtaken_follower_attaches_nothing`. The set-up of `deleting_a_standby_that_is_half_promoted_leaves_its_volumes_whole` now records its update before it attaches, as a follower does.

## Cost

One more row is read for each update.

## What a tester of the fix found

16 standbys of three disks went through four rebuilds in mid-update, with followers of both releases. Each was promoted with every disk from one backup.
