# H9: A target whose drive spoiled half of its reads never answered, and was never replaced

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

Such a read waits for about a second. The node is not marked as sick, so each of its volumes finds out for itself. If no follower is current, or all three drives are like that, the read still goes round.

## Review

Not yet reviewed.
