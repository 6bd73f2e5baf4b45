# H10: Beside a full node, reads hung though a replica that could answer them was up

## How it showed

A full target that lacked a block held its read for ever. So did a target whose drive hung, if one follower was full. The review that made the list found both.
A reviewer of the first fix found that reads still hung if both replicas were full, and each lacked a block.

## Cause

A read was answered only from the target's own copy, and mending that needs room. A full target handed over only if two others had room. And a full follower never counted as better than a sick target.

## Fix

A read that repair can't serve takes its blocks from the other members, and stores none ([H9](H9-targets-that-spoil-reads.md)).
A full target that lacks data also hands over to any current follower, one with room first. A full replica counts as better than a target that has taken 3 s.

## Tests

- `a_read_is_answered_though_the_target_lacks_the_block_and_has_no_room_for_it`
- `a_target_whose_drive_hangs_gives_way_though_one_follower_is_full`
- `a_full_target_gives_way_to_a_follower_that_is_full_too_and_lacks_nothing`
- `a_read_is_answered_though_the_target_is_full_and_a_follower_lacks_another_block`
- `a_read_is_answered_though_both_replicas_are_full_and_each_lacks_a_block`, which failed with the first fix
- `a_read_is_put_together_from_two_full_replicas_that_each_lack_one_of_its_blocks`

## Cost

Beside a full follower, a target that takes over 3 s is replaced, and writes may then get ENOSPC where they would have waited.

## Review

A tester reran the operator's script, which passed, as it does on the build just before this fix. A random run of 6,500 steps, in which one node kept filling up while the nodes were away by turns, had no hang and no wrong byte. No break.
