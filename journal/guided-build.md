# Release builds are guided by a profile

## Status

Current.

## Problem

A request runs a little of a great deal of code, on a thread that has just woken with cold caches.

## Options

In memory on 32 cores, 12 s each, three runs in turns. The plain build's drain had a thread for each shard.

| | Plain | Guided |
| --- | --- | --- |
| The drain: IOPS for each busy core | 2,275, 2,321, 2,514 | 2,882, 2,933, 2,765 |
| Its write p99, ms | 1.8, 1.8, 1.6 | 1.4, 1.4, 1.5 |
| The peak: IOPS for each busy core | 3,256, 3,342, 3,440 | 3,740, 3,783, 3,687 |
| Its write p99, ms | 33, 3.9, 5.5 | 2.7, 2.6, 3.1 |

At first only the package was guided, so whoever built from source ran a slower program than the one we timed. Stable Cargo can't give every crate a path in the checkout, but a wrapper around `rustc` can.
Functions' names don't depend on where the checkout is: a profile recorded in one gave another 3,884, 3,951 and 3,866 IOPS for each busy core at the peak, with a few other small gains.

## Decision

The profile is in the repository, and `scripts/guided-rustc` gives it to every release build. A function that has changed since is compiled as usual. A new compiler, version number or set of dependencies renames
nearly all of them, with no warning, so run `make profile` before a release or a measurement. `cargo install --git`, and a build with a `RUSTC_WRAPPER` of its own, are not guided.

`make package` records a profile of its own. It builds twice, and trains on `workloads/training.toml`, from which no figure is reported. That takes five minutes on 32 cores. The linker keeps the hot functions together.

## What went wrong

A benchmark kills its processes, so the counters must be mapped files. Those lack the profiles of values, and `llvm-profdata` then calls them truncated. So values are not profiled, and indirect calls gain nothing.
The counts differ from run to run, so two packages of one commit are not the same bytes.
