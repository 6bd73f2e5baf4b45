# L280: a former machine took its name back unchecked, if its successor had its address

## How it showed

A tester of the fixes found it. n1's replacement got n1's address, and a volume was rebuilt on it. With n3 down, the old machine joined again with no flag, and shut out one of two copies of the latest writes.

## Cause

A join skipped every check if the address in the joiner's old config was the node's present one.

## Fix

A node's row records a replaced disk at the same address too. An address that other disks have had spares no check.
[W352](W352-former-disks-are-forgotten.md) is left.

## Tests

`a_machine_does_not_take_a_last_copys_name_back_unasked_though_it_had_the_same_address`.

## Cost

A node whose disk was once replaced is checked like another machine when it joins with a new key. While a volume can't do without it, that needs `--accept-data-loss`, though nothing is lost.
