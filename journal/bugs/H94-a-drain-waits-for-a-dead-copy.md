# H94: a drive's drain waits for a copy that nothing repairs

This bug is open. It loses no data.

## How it showed

The simulator's seed 5006039 ends with "a drive is not drained". A volume was deleted, and a node's disk then went back to before that, so the node kept its copy in quarantine.
Some of that copy's sectors later became unreadable, and their drive was drained. Three units of 64 KiB stayed on it.

## Cause

`vacate` moves a unit only once it has read all of its blocks, and counts on repair for the rest. A copy in quarantine has no running replica, so nothing repairs it.
A probe in `vacate` showed the same seven unreadable blocks of that copy in round after round.

The drain ends when the copy goes. The simulator erases it only after it has judged drains. With `sweep_deleted` called before that as well, the seed keeps every promise.

By reading, a real controller erases a deleted volume's copy when it audits the shard: as that comes up, and every 30 minutes. So this seed's case would end by itself.
A remnant is not repaired either, and stays until it is discarded, so it should hold a drain for as long. Neither was tried on real processes.

## Options

- Have the simulator erase such copies when a shard comes up, as a controller does. That mends the seed, and changes a judge.
- Have the drive's status name the copy that holds up its drain. The drain must not just drop the block, since it may be the last copy and may yet be read.

## Tests

`a_drain_ends_despite_an_unreadable_block_in_quarantine` runs the seed, which a later change may re-roll.
