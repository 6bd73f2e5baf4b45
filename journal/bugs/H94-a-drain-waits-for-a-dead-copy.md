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
A remnant is not repaired either, and stays until it is discarded, so it holds a drain for as long, even if the volume's replicas have that block intact. Neither was tried on real processes.

## Options

- Have the simulator erase such copies when a shard comes up, as a controller does. That mends the seed, and changes a judge.
- Have the drive's status name the copy that holds up its drain. The drain must not just drop the block, since it may be the last copy and may yet be read.
- Move the block as it reads, and keep its sum. That loses it if the drive only reads wrong for a time, which is [L84](L84-a-drain-gives-up-blocks-that-read-wrong.md).
- Repair a remnant's block from any copy whose block has the same version and sum. That is safe, but not small: a remnant never changes, and has no members to ask. A block that only the remnant has would still hold the drain.

None was built.

## Tests

`a_drain_ends_though_a_remnant_has_a_rotten_block_that_the_replicas_have_too` is marked, and shows it every time. `a_drain_ends_once_a_remnant_with_a_rotten_block_is_discarded` shows the way out.

The seed has re-rolled, and no longer shows it. `a_drain_ends_despite_an_unreadable_block_in_quarantine` still runs it, and must pass.

Seed 9110185 looks the same: a disk goes back, rots, and is drained with two copies in quarantine. Which copy holds the drain was not probed.
