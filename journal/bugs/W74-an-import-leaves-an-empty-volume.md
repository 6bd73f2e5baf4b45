# W74: an import said "safe to repeat", and left an empty volume in the repeat's way

## How it showed

A tester paused two nodes as an import created its volume. It exited with 7. The volume was then made, empty, and the repeat said that it existed.

## Cause

A creation that gets no answer may take effect, and the command passed its error on as it was.

## Fix

If a volume may be left, from that or from a deletion that failed, the command says so and exits with 1.

## Tests

`an_import_that_may_have_left_an_empty_volume_says_so_and_asks_for_no_plain_repeat` failed without the fix.

## Cost

An import [looks for the name](W78-a-good-volume-taken-for-a-leftover.md) first, so that a cluster which is out of reach still gives 7. The volume has to be deleted by hand.

## Review

A tester found that imports still give the right codes for a name in use, an unknown host, a bad size and a dead controller. But with etcd down, an import to a name in use says that this volume may be its leftover, to be deleted (W78).
