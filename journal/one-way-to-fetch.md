# One way to fetch a block

**Status:** current. It replaces the borrowing and lending of [clones](clones.md).

## Problem

A replica had four ways to get a block that it lacked: a repair's fetch, a fill's loan, a short read's peek at the origin, and a read's gleaning
from the members. Remnants had a second borrower. Each had its own messages, timers, order of sources and idea of when a block is lost.
Twenty-one bugs came from them, such as [L5](bugs/L5-clones-lost-unreadable-blocks.md), [L6](bugs/L6-rot-in-a-filling-clone.md),
[L56](bugs/L56-one-lender-ended-a-fill.md) and [H35](bugs/H35-full-replicas-with-gaps.md). Shared images would have added a fifth way.

## Options

Only the third was built.

1. **One message, and the four state machines kept.** It leaves the hand-offs between repair and fills, where L6 and H35 lay.
2. **A resolver in each replica.** A remnant has no replica, and an inactive replica must fill though it ignores its alarms.
3. **A resolver and a server in each shard.** A replica states a need, and gets an outcome.

## Decision

The third, in `core/blocks`. One `Get` names a view: all versions, what a read would see, or the origin. One fetch of an extent goes through the members and
the origin, whoever began it. `Round::verdict` has the rule that a block is lost only when every source says so.

- **There is a fifth answer,** beside data, zeros, lost and not now: *unreadable*. It refuses a read and gives nothing up. Without it either L5 returns or reads hang.
- **Storing is a separate step:** a merge, a fill, memory alone, or the one read that asked.
- **A node's own copy of an image** needs a place in `sources::origin`, and a case in `find_image`.
- **Version 18** is a translation with no state, of 156 lines. A shard talks to itself in the new form in any version.

### What went

- Ten kinds of message became three steps, five askers one, and five answering ends one.
- The hand-offs between a fill and a repair (`handle_borrowed`, `mend`, `fetch_from_members`), and the rule that neither may wait for the other.
- L56's list of lenders that have given up, and its three loans of a whole extent. A later source is asked only for what is still missing.
- H35's early verdict and second job. The members now go first whenever an extent is flawed.
- [H33](bugs/H33-lenders-that-spoil-reads.md)'s cache of part-read extents, and gleaning's reads of one block at a time. The server reads the missing blocks again for as long as that brings some.
- A remnant's own order of lenders, the second queue for credit, and three limits on reads under way, which became one.
- The rule for long reads of an unfilled extent. No read is that long.

### Lines

**It is not shorter.** The change removed 2,033 lines from `core`, and added 2,671. Without tests, the seven old files had 2,108 lines, and the fourteen new ones have 2,695.
The old code lived in `Shard`'s methods and reached into everything. The new owns its state, which costs a boundary, and it carries the translation.
The rules for room, reverts and torn remnants are all still needed. They are now in one file, `blocks/extent.rs`.

### Speed

Four nodes in memory, on eight cores of a busy machine, in optimised builds without LTO, by turns. Seconds for 768 MiB, as median and range.

| | Runs of each | Before | After |
| --- | --- | --- | --- |
| Catch-up | 6 | 1.41 (1.15 to 1.62) | 1.32 (1.28 to 1.48) |
| Fill | 6 | 2.99 (1.98 to 3.58) | 2.95 (2.32 to 3.07) |
| Rebuild | 20 | 1.24 (1.04 to 1.86) | 1.37 (0.98 to 1.75) |
| Rebuild, against the change's own parent | 15 | 1.41 (1.08 to 1.67) | 1.22 (1.05 to 1.58) |

The first three rows compare with a build from a few commits earlier. The two rebuilds differ by a tenth in opposite directions, so a smaller change would not show.
At 48 MiB, three runs gave medians of 0.13, 0.45 and 0.22 s before, and 0.15, 0.43 and 0.25 s after.

### Costs

- A read's members are asked in rounds, so one that is silent delays the others' next try by up to half a second.
- A fill that meets a damaged block asks the other holders before it stores anything.
- A repair that joins a fill of the same extent ends only with that, which is up to 6 s later if the origin is silent.

## Tests

No scenario was changed. Those on origins, bad reads, damage, salvages and full disks also passed once with every fetch put through version 18's messages, by a switch that was not kept.
`each_build_catches_up_and_fills_from_the_other` runs beside the last release. No test has a target fetch a read's blocks from a member of the other build.

## What went wrong

Both were found by reading, and have no test of their own.

- At first a slow read asked for a hedge even with no quicker member. Each empty outcome probed the followers, which adds load just when all drives are slow.
- Damage that was found while the origin's blocks were being merged could be noted as beyond the origin's help. The old code had the same window. The origin is now asked again.
