# L10: A replica that was repairing, verifying or lacked a revert's blocks counted as whole

## How it showed

A follower that was repairing damage was reported as current. An old disk that was still being verified met a write-off's bar. A follower that a revert had left unfilled said that it was whole.

The review that made the list found it.

## Cause

A replica's flag fell only at the end of a pass of repair. A copy's report said nothing of verification.

## Fix

Both of a replica's flags fall as soon as damage is found, or its origin ends while it is unfilled, and it tells its target. A copy reports that it is being verified, and the bar asks `VolumeCopy::is_whole`.

## Tests

- `a_follower_counts_as_degraded_while_it_repairs_damage`
- `an_old_disk_stands_in_for_no_other_in_a_write_off_until_it_is_verified`
- `a_follower_that_a_revert_has_left_unfilled_does_not_say_that_it_is_whole`
- The simulator holds each claim to be whole against the disk, with no excuses.

## Cost

A volume is degraded while any damage is repaired. A write-off may wait for another node's verification, which takes hours on a large one.

## Review

By reading: every path that makes a flaw lowers both flags, and a follower that has restarted counts for nothing until it has answered again. Nothing was found.
