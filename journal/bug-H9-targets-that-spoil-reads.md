# H9: A target whose drive spoiled half of its reads never answered, and was never replaced (partly fixed)

## How it showed

A read of 256 blocks still waited after 10 s, in which 33,000 blocks had been fetched for it.

## Cause

The target repaired the bad blocks, read them all again from the same drive, and found others bad. Nothing counted the rounds, and quick errors are no sickness.

## Fix

A target hands over once a read has waited for a second, and its extent has been made sound more than eight times.

## Tests

- `a_read_is_answered_though_the_targets_drive_fails_half_of_its_reads`
- `a_read_is_answered_though_the_targets_drive_garbles_half_of_its_reads`

## Cost

Such a read waits for about a second. The node is not marked as sick, so each of its volumes finds out for itself. If every drive in reach is like that, or the only good one is full and lacks data, the read still goes round.

## Review

One rotten block on the follower, with the third node down, made the read hang again. A target now hands over to a follower that lacks data, if that has room and no other will do:
`a_target_that_spoils_reads_gives_way_to_a_follower_that_lacks_another_block` fails without that. It has had no second reader.

Still open: `a_read_is_answered_though_every_drive_fails_half_of_its_reads`. It needs a read that keeps its good blocks from one try to the next, which has not been tried.
