# L280: a former machine took its name back unchecked, if its successor had its address

## How it showed

A tester of the fixes found it. n1's replacement got n1's address, and a volume was rebuilt on it. With n3 down, the old machine joined again with no flag, and shut out one of two copies of the latest writes.

## Cause

A join skipped every check if the address in the joiner's old config was the node's present one.

## Fix

A node's row records a replaced disk at the same address too. At first, an address that other disks had had spared no check.
Since [W352](W352-former-disks-are-forgotten.md), the joiner must name the node's present disk instead.

## Tests

`a_machine_does_not_take_a_last_copys_name_back_unasked_though_it_had_the_same_address`.

## Cost

As for W352.
