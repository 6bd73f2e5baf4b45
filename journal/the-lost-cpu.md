# The CPU that was lost since 0.3.0

## Status

Current. It undoes the shorter gap of [adopting under load](adopting-under-load.md).

## Problem

In turns with 0.3.0 (a00b8763), 3295cc4e served 8% fewer IOPS for each busy core in `drain.toml`, 7% fewer in `peak.toml` and 11% fewer in `peak-faults.toml`. The drain's write p50 and p99 were 10% and 7% higher.

## Options

All runs were in memory, in turns, on 32 virtual cores that did nothing else. None had a violation.

### A fresh profile

`drain.toml`, cut to 18 s. The two new builds are both of ea70865d.

| | IOPS for each busy core | Write p50, µs | Write p99, µs |
| --- | --- | --- | --- |
| 0.3.0 | 2,792, 2,689, 2,713 | 614, 659, 647 | 1,624, 1,693, 1,671 |
| The committed profile | 2,588, 2,448, 2,640 | 699, 785, 658 | 1,716, 2,519, 1,529 |
| A profile of this very code | 2,735, 2,706, 2,796 | 629, 646, 615 | 1,507, 1,747, 1,476 |

**So in these runs the profile was all of the loss** (but see the end). The [profile](guided-build.md) was a few commits old, and much of it no longer applied.
In 0.3.0, 72% of the samples in the program itself fell in the section `.text.hot`, and most of the rest were ciphers and sums in assembly. Here it was under half.
`Shard::handle_message`, `Shard::begin_turn`, the store's `submit` and `Endpoint::send` had all been compiled with no profile, although it had their names.
LLVM drops a function's profile if its branches differ after early inlining, and our build hides that warning. The fresh profile was recorded beside two compilers, so load while training does little harm.

To check a binary, see that `nm -C` puts those functions within the `.text.hot` that `readelf -SW` shows.

### The gap, and one unit of code generation

`peak-faults.toml`, each new build with a fresh profile of its own. "One unit" has `codegen-units = 1` for `core`, `host`, `net`, `node`, `proto` and `store`. The last two rows are one binary.

| | IOPS for each busy core | Nodes' CPU, µs a request | Write p50, µs | Write p99, µs |
| --- | --- | --- | --- | --- |
| 0.3.0 | 3,700, 3,782, 3,928 | 168, 165, 160 | 1,355, 1,323, 1,255 | 25,311, 2,895, 2,839 |
| Gaps of 300 µs | 3,606, 3,468, 3,594 | 184, 194, 184 | 1,142, 1,141, 1,161 | 2,523, 2,415, 2,425 |
| That, in one unit | 3,438, 3,461, 3,448 | 195, 193, 195 | 1,157, 1,158, 1,145 | 5,279, 2,455, 2,423 |
| One unit, and gaps of 400 µs | 3,547, 3,702, 3,666 | 182, 177, 179 | 1,352, 1,226, 1,257 | 2,775, 2,647, 2,631 |

The first run of the first and third rows had 2% and 1% of steal.

## Decision

The longest gap is 400 µs again. By itself that gains 6% in IOPS for each core at this load, and costs 9% of the p50 and 8% of the p99, which stays below 0.3.0's.
It is a trade and no cure: by `perf`, at a light load, no function had grown by more than 2 µs in 290.

One unit gained nothing, so it is not used. It might make the profile less brittle, which was not tried.

A profile is recorded after the last change to the code, however small that is.

## What went wrong

- We suspected seven changes to the code. One look at the binary's sections would have shown the cause.
- We had priced 100 µs of gap at 2%, from shards that were nearly full. Those at two thirds of the peak have more empty turns to lose.
- **Not all of it came back.** In [the release's runs](release-0.4.0-figures.md), with gaps of 400 µs and a committed profile that does apply, the drain is still 5% below 0.3.0, `peak-faults` 6% and the peak 2%. Those drains ran for 60 s, and their profile came from a busy machine. Which of the two matters was not traced, so load while training may do harm after all. The gap's 6% was measured in one unit only, and may be nearer 2% in the release's build.
