# W462: a fast zeroing is accepted, and is slower than a write

## How it showed

Under a limit of 20 MiB/s, `qemu-io -c 'write -z -n 0 128M'` over data succeeded, and took as long as writing the data. NBD says that a zeroing with `FAST_ZERO` must be refused unless it is quicker.

## Cause

The flag was ignored, since every zeroing had been a trim when it was first advertised. Since [W86](W86-zeros-without-holes.md), one with `NO_HOLE` overwrites what is allocated.

## Fix

`FAST_ZERO` with `NO_HOLE` gets ENOTSUP at once, and changes nothing. It is not counted as an error. Asking the target first whether the range is all holes would have let some through, but the answer can be out of date, and clients fall back by themselves.

## Tests

`a_fast_zeroing_is_refused_if_it_must_keep_its_space`.
