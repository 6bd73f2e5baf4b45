# The package is a profile-guided build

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

A profile in the repository would let `cargo build --release` gain too. But it would go stale with each change, and stable Cargo can't give every crate a path to it. We did not try that.

## Decision

`make package` builds twice, and trains on `workloads/training.toml`, from which no figure is reported. That takes five minutes on 32 cores. The linker keeps the hot functions together.

## What went wrong

A benchmark kills its processes, so the counters must be mapped files. Those lack the profiles of values, and `llvm-profdata` then calls them truncated. So values are not profiled, and indirect calls gain nothing.
The counts differ from run to run, so two packages of one commit are not the same bytes.
