# A few time scales, in place of a constant for each rule

## Status

Current.

## Problem

`core` had 93 tuning constants at 571e0bb. [Health](health.md) and [the scheduler](scheduler.md) deleted many rules, but brought numbers of their own,
and so did snapshots. Six constants were each one second, under six names, and nothing said how any of them related.

## Options

A tuning constant here is any `const` in `core` outside its tests, derived ones included, other than units and formats (`KIB`, `MIB`, `BLOCK`,
`SECTOR_BYTES`, `LOCATE_TAG`, `SLOT_SHIFT`, `OWN_DRIVE`). A name can be saved by writing its number inline, so numbers other than 0 and 1 are counted too.

| | Constants | Numbers in constants | Numbers inline |
| --- | --- | --- | --- |
| 571e0bb | 93 | 118 | 52 |
| With health, the scheduler and snapshots (b50d6cd) | 67 | 75 | 74 |
| With shared scales | **45** | 49 | 75 |

Deriving each old name from a scale would have kept every name, and the reader's work with it.

## Decision

[`tuning.rs`](../crates/core/src/tuning.rs) has a few scales, each with a meaning: jitter, an answer, an election, lasting, stuck and recent.
Their order is asserted. A rule uses the scale that means what it means. Some values moved for that: retries now back off to 1 s and not 1.6,
and a pre-vote is first repeated after 5 ms and not 4.

## What went wrong

The named constants have halved, but all the numbers together have fallen only from 170 to 124. Health and the scheduler keep
their ratios and averaging weights inline.
