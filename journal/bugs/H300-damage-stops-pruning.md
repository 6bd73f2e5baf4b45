# H300: a damaged hold, or a manifest that can't be read, stopped pruning

## How it showed

It was found by reading. Beside a damaged hold each pruning failed, and said to delete backups that `verify` would name, which named none. Beside a manifest that gave an I/O error, no backup expired (D5).

## Cause

Both errors ended the work.

## Fix

An unreadable manifest is kept, and the others expire. A damaged hold keeps all of the VM's data until it is released or given up, after seven days by default, and pruning names it.

No data is freed beside either, or beside a damaged manifest that the rules keep. Nothing tells what they need, and the object may be put back. For a manifest, pruning still fails, and names the remedy.

## Tests

`a_damaged_hold_fails_no_pruning_and_keeps_all_until_it_is_given_up`, and `a_manifest_that_cannot_be_read_is_kept_and_lets_the_others_expire`.

## Cost

None.

## What a tester of the fix found

With a junk or an empty hold, pruning succeeded, named the hold and freed nothing. With EIO on a manifest, that backup was kept, the others expired, and all that were left verified.
