# T16 and T17: two stalls that were seen on busy cores

**Open. Neither has been traced, and neither has a test yet.**

## How they showed

The outside check found both, on three cores that other runs saturated.

- **T16:** three nodes were 88% full, and each flush took a second. The longest wait was 13 and 14 s in two runs, and 20 s on 48e5a11. One run with cores to spare waited 3.8 s.
- **T17:** twelve disks held four writes of 32 MiB each while two nodes were down. After their return the last took 12 and 17 s. One run with cores to spare took 6.4 s, so the cause may be only a lack of CPU.

## Fix

None has been tried. T16 is probably akin to [T6](bug-T6-long-writes-on-slow-drives.md).
