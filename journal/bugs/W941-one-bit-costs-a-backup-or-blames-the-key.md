# W941: one bit cost an older backup, or made the right key "another key"

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After `verify`, a flipped bit in a manifest of 0.3.0 still cost the whole backup. A flipped bit in `baton-backups.json` had every command say that the repository was encrypted with another key.

## Cause

`verify` gave parity to packs, but not to manifests or pages. The label has no sum, so any valid JSON was believed.

## Fix

`verify` gives parity to all three. A manifest's parity is its receipt, which must not outlive it, so a deletion looks for the receipt once more at its end.

A label whose key id is malformed, or agrees with the given key's in half of its digits, is called damaged, and the error gives its right text. So does the error for a later format.

Each backup and each `verify` also stores the label's parity. A damaged or unreadable label is mended from that, and put back if the keys allow. A sound label of another key is never overruled by it.

## What it cost

`verify` reads the parity of manifests and pages too. A deletion makes one more call.

Each command reads one more object, beside the label. A label that rots before this release has made a backup or verified still has to be put right by hand.

## Tests

`verifying_gives_parity_to_every_object_of_a_backup_that_has_none`, `a_deletion_leaves_nothing_of_a_backup_that_is_being_given_parity` and `a_label_with_any_bit_flipped_is_named_and_the_right_key_is_not_blamed`.

Also `a_label_with_any_bit_flipped_is_mended_once_a_backup_or_a_verify_has_given_it_parity` and `a_backup_restores_though_the_label_can_be_neither_read_nor_put_back`.
