# H10: Beside a full node, reads hung though a replica that could answer them was up (partly fixed)

## How it showed

A full target that lacked a block held its read for ever. So did a target whose drive hung, if one follower was full.

## Cause

A full target handed over only if two others had room. And a full follower never counted as better than a sick target.

## Fix

A full target that lacks data hands over to any current follower, one with room first. A full replica counts as better than a target that has taken 3 s.

## Tests

- `a_read_is_answered_though_the_target_lacks_the_block_and_has_no_room_for_it`
- `a_target_whose_drive_hangs_gives_way_though_one_follower_is_full`
- `a_full_target_gives_way_to_a_follower_that_is_full_too_and_lacks_nothing`

## Cost

Beside a full follower, a target that takes over 3 s is replaced, and writes may then get ENOSPC where they would have waited. If the follower is full and lacks data too, the read still waits for room.

## Review

One rotten block on the follower that had room made all the reads hang again. Once a read has waited for a second, a full target now hands over to such a follower:
`a_full_target_gives_way_to_a_follower_that_lacks_another_block` fails without that. It has had no second reader.

Still open: `a_read_is_answered_though_both_replicas_are_full_and_each_lacks_a_block`. It needs a read that is answered from a patch without storing it, which has not been tried.
