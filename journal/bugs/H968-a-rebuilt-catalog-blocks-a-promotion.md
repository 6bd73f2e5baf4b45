# H968: a rebuilt catalog blocks a promotion

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A standby's VM had a disk unplugged, and the standby's cluster then rebuilt its catalog. Updates and promotion were refused.

## Cause

The former disk's volume is detached until the next update deletes it. A rebuild forgets its history, so it passed for one that a VM has used.

## Fix

The standby does not need a former disk. If one may have been used, the standby lets go of it with a warning, and goes on.

## What it cost

That volume stays until an operator deletes it.

## Tests

`a_former_disk_does_not_stop_a_standby_after_a_rebuild`, and the case [`rebuild_blocks_a_promotion`](../../crates/baton/tests/cases/rebuild_blocks_a_promotion.sh).
