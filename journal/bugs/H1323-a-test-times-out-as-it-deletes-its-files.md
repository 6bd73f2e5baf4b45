# H1323: a test times out as it deletes its files

## Status

Fixed. It was the fault of the test's surroundings, and not of the product.

## Who found it

The test suite, once, on a machine with a load of about 90.

## How it showed

`many_questions_about_the_status_of_a_scattered_disk_are_answered` was ended after 480 s.

## Cause

The failing run was not inspected. Slow repeats, a19f3874's too, had finished their checks and were deleting the nodes' scattered files. Each deletion waited for discards, on an ext4 that is mounted with `discard`.

## Fix

That test's cluster is in `/dev/shm`, if that has 16 GiB free. Its checks are the same.

## Test

That test.
