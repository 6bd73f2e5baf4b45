# W1277: a damaged member of etcd was never named

## Status

Fixed. A controller that restarts still believes that member until it meets the damage again (L1147).

## Who found it

An independent tester, trying to break the fix of L1147.

## How it showed

One bit rotted in a row of one member. Its controller met that, and rightly asked another member. But `status` was ok on all controllers, and no log had a word of it, so nobody replaced the member.

## Cause

The member was noted only in memory, and named only if no other answered.

## Fix

The controller logs it, and stores a key with the member's id through a sound member. `status` on any controller names a member that has such a key. A replacement has another id.

The key only names the member. If it also barred it, a few such keys could shut every controller out for good.

## What it cost

`status` reads one more key for each member. For an etcd of the operator's own, only the log names the member.

## Tests

`a_row_that_has_rotted_in_one_member_is_read_from_another`, and the case [`damaged_member_is_never_named`](../../crates/baton/tests/cases/damaged_member_is_never_named.sh).
