# L127: a rebuild forgets that 0.2.0 let a VM onto a half-promoted standby

**Status:** fixed. It is what L126's fix left.

## How it showed

Under 0.2.0, a VM ran on a standby whose update or promotion was cut short. The catalog was lost while that VM was detached. The next promotion reverted its writes.

## Cause

Only the catalog's history says who had a detached volume last. Its log can't tell the VM's writes from half an update.

## Options

Every forgotten owner could count as a VM. A promotion that a lost catalog has cut short would then be refused, and `standby delete` would hand over half-written volumes. That case is far likelier, since no VM gets such volumes any more (W145).

## Fix

A forgotten owner counts as a VM unless the standby's record names its cluster. Only an update at version 20 or later sets that, and from then on no VM gets the volumes.
So the refusal falls only on standbys that have had no such update, and a revert to their snapshot ends it.

## Tests

`a_vms_writes_to_a_half_promoted_standby_of_the_last_release_outlast_the_catalog`
