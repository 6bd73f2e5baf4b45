# Judges of rot, sizes and room

**Status:** current.

## Problem

Testers found whole families of bugs that neither the store's model nor the simulator could show: rot that a reading misses (L910, L911), the ends of odd volumes (W936, H959), room (H955, W937) and growth while reads fail (H957).

## Options

| To judge | Option | Verdict |
| --- | --- | --- |
| A reading | Compare its findings with the bits that were flipped | It needs a second index, to know which blocks are live |
| | Repair what it found, restart, and read everything | Chosen. In the simulator, the only good copy is wiped instead |
| 16 TiB | A sparse history | Every check of snapshots would change, and every seed would pay |
| | Guests use a window at the volume's end | Chosen. All acts run there unchanged, and 60 old seeds had the same tally as before |
| Memory while reads fail | Reads that take 3 s each | With the bug it was level too, at 63 readings against 40 |
| | Drives that also have a rate | Chosen. With the bug, readings grew tenfold |

## Decision

Each judge has seeds of its own, and has caught its old bug. On a busy machine the models' new tests take about 20 s of one core, those on XFS 120 s, and 200 odd-sized seeds 330 s.

`SEEDS=0..1000` widens the models' sweeps, and `baton-sim run --odd-sizes` the simulator's.

## What went wrong

- Three scenarios passed at first with their bugs put back. A full follower was not behind; a restart began a scrub that mended the rot in time; and rot that was meant for pages struck data too, whose repair wrote the pages anew.
- The store's model still gives a volume of odd size only to clones. Nothing else in the store depends on where a volume ends, but for two shortcuts of repair.
