# W941: one bit costs a backup, or blames the key

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

After `backup verify`, one flipped bit in the manifest of a backup by 0.3.0 still cost that backup. One in `baton-backups.json` had the right key refused as another key.

## Cause

Verifying adds parity to an old backup's data, but not to its manifest (`backup/src/read.rs`). Damage to the label is not told from a wrong key (`backup/src/repository.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Give old manifests parity too. Mend the label, or name it as damaged.

## Test

The cases [`old_manifest_gets_no_parity`](../../crates/baton/tests/cases/old_manifest_gets_no_parity.sh) and [`rotten_label_blames_the_key`](../../crates/baton/tests/cases/rotten_label_blames_the_key.sh) are expected to fail.
