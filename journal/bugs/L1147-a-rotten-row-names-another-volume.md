# L1147: a rotten row names another volume

## Status

Fixed for each row that this release has written, unless rot hides it. A row of an earlier release has no checksum until it is written again, and one added now would vouch for whatever it holds by then.
No checksum of a row can show that the row is missing. That needs each read from two members, or their hashes compared. Neither has been attempted, for lack of time.

## Who found it

An independent tester.

## How it showed

One bit flipped in one member of etcd, in a volume's id. Attaching that volume served another's data, and deleting it erased the other.

## Cause

Neither etcd's file nor a row had a checksum.

## Fix

A row's stamp ends with a CRC (`control/src/catalog/stamp.rs`). Earlier releases ignore the stamp, so this needs no new version.
A member that returns a damaged row is not believed again, and the next is asked. At first only that one answer was refused, and a detach was then confirmed from the member's other, stale rows. A row that is read by its key must have that key.

etcd's own checks stay off. The periodic one stops all members for one's damage, and the one at a start can keep a sound member out.

Still open: a member with a damaged row fails the comparisons of commits that have read it, and so misses their other writes too.
Those rows are then old there, with right checksums, and a controller believes them until it has met the damaged one. Nothing notices a row that rot has hidden.

## What it cost

Ten bytes a row, and a CRC or two for each read.

## Tests

`every_flipped_bit_is_noticed`, `a_row_whose_value_or_key_has_rotted_is_refused` and `a_row_that_has_rotted_in_one_member_is_read_from_another`.

`a_row_that_rot_has_hidden_in_one_member_is_not_taken_for_absent` is expected to fail.
