# W38: a fill that was written off for one block also lost the zeros around it

## How it showed

A reviewer of L26's fix lost one block of a snapshot in a MiB that was otherwise zeros. After the write-off the clone refused reads of that whole MiB.

## Cause

A loan that is not final was kept only if it had some data. Zeros did not count.

## Fix

It is kept if it has any block that is not damaged.

## Test

`a_fill_that_is_written_off_for_one_block_has_the_zeros_around_it`

## Cost

None.

## Review

By reading only. A loan with any block that is not damaged is kept. Nothing was found.
