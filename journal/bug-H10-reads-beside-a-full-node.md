# H10: Beside a full node, reads hung though a replica that could answer them was up

## How it showed

A full target that lacked a block held its read for ever. So did a target whose drive hung, if one follower was full.

## Cause

A full target handed over only if two others had room. And a full follower never counted as better than a sick target.

## Fix

A full target that lacks data hands over to any current follower, one with room first. A full replica counts as better than a target that has taken 3 s.

## Tests

- `a_read_is_answered_though_the_target_lacks_the_block_and_has_no_room_for_it`
- `a_target_whose_drive_hangs_gives_way_though_one_follower_is_full`
- The hand-over to a follower that is full too has no test in the project yet.

## Cost

Beside a full follower, a target that takes over 3 s is replaced, and writes may then get ENOSPC where they would have waited. If no follower is current either, the read still waits for room.

## Review

Not yet reviewed.
