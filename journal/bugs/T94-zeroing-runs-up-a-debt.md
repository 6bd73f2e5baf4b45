# T94: zeroing ignores a volume's bandwidth limit, and then freezes the idle disk

## How it showed

Under a limit of 20 MiB/s, sixteen `NO_HOLE` zeroings of 32 MiB took 1 s. The next 4 KiB read took 24.5 s. A tester of NBD clients found it.

## Cause

A zeroing was charged once the target had said what was allocated, but its pieces never waited for the limit. The debt fell on the next request.

## Fix

Each piece waits for the limit, and pays as it goes. While other requests wait too, zeros get half of the rate. See [the order of a disk's writes](../order-of-writes.md).

## Tests

`zeros_keep_to_the_limit_and_leave_no_debt` and `zeros_and_other_requests_each_get_half_of_the_limit`.

## Cost

On a limited volume, zeroing allocated blocks now takes as long as writing them.
