# H390: a standby stopped for good, and called its own cluster another

## How it showed

A tester of L231's fix, which had caused it, replaced a cluster's authority and later restored a VM in place. The standby refused every later backup.

## Cause

A backup named its cluster by a hash of the present authority. Old volumes kept the old name, and new ones got the new name.

## Fix

A backup records the id that its cluster was given at its founding, which each authority hands to the next. A new volume's identity is made from that too.

## Tests

`a_standby_follows_a_restore_in_place_after_the_authority_was_replaced`

## Cost

One more field in a manifest, which release 0.2.0 ignores.

## What a tester of the fix found

A read-only standby followed through a new authority, a restore in place and pruning.
