# H360: backups that 0.2.0 made were never pruned

## How it showed

A tester of upgrades backed up a VM with a blank second disk twice a day. Six days after the upgrade, `--keep-daily 3` kept five backups (D5, U1). It came with the fix of L78.

## Cause

A disk of 0.2.0 has no identity. Only the first new backup says that it is the same volume, and pruning deleted that one first. A disk that is blank or rewritten has no shared pack to go by either.

## Fix

While a backup without identities stays, so does the one that ties it to the later ones. Nothing is pruned on a guess, and no format changes.

New manifests could have inherited the link instead. But a backup that 0.2.0 makes during a rollback would break that chain.

## Tests

`backups_without_identities_expire_though_no_rule_keeps_the_one_that_follows_them`.

## Cost

A VM keeps that backup beyond its rules, until the last of 0.2.0 has expired. Backups of 0.2.0 that nothing ties to a later one still stay, with a warning.

## What a tester of the fix found

A disk was replaced at three points of an upgrade under `--keep-last 1`. The old disk's last backup always stayed, and was whole.
