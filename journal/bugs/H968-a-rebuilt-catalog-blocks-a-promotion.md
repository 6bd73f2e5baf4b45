# H968: a rebuilt catalog blocks a promotion

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A standby's VM had a disk unplugged, and the standby's cluster then rebuilt its catalog. Promotion was refused.

## Cause

After the rebuild, the former disk's volume passes for one that a VM has used (`baton/src/backups/standby.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Tell a standby's former disk from a used one by something that a rebuild keeps.

## Test

The case [`rebuild_blocks_a_promotion`](../../crates/baton/tests/cases/rebuild_blocks_a_promotion.sh) is expected to fail.
