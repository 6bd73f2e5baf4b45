# H346: trims of sectors wedged a full follower that was behind

## How it showed

A tester of room found it, on 0.2.0 too. One node was full and had missed a volume's writes, and another was down. After about 330 trims that ended within blocks of that data, the full node could commit nothing, for any volume.

## Cause

A follower took every edge of a trim, however full it was. To the target those were overwrites. On the follower each took a new unit of 64 KiB.

## Fix

An exhausted follower takes an edge that needs a unit only while it has a spare slab. The target [withdraws](../withdrawn-writes.md) an edge that can't be committed, as it does any write.
For the next 10 s it refuses that volume's edges, unless a majority has room for overwrites again.

## Options

- The follower could record the edge as a gap. But the block's other sectors would then have one copy.
- The target could refuse every edge beside an exhausted follower that is behind. That needs no withdrawal, but refuses trims that fit.
- Edges could leave room for one longest write, for [T100](T100-an-inherited-write-and-a-full-follower.md). That was tried, and refused trims that three scenarios expect to fit.

## Tests

`trims_of_sectors_that_a_full_follower_lacks_are_answered` fails without the fix. The tester's case and its control pass.

## Cost

No format or message has changed. Such a trim waits for up to about 5 s, and gets ENOSPC ([W315](W315-a-trim-of-sectors-needs-room.md)).

## What a tester of the fix found

Four volumes trimmed sectors at once, beside a full follower and a dead one. All were answered, the slowest in 6.8 s, and the data was right.
