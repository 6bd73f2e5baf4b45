# W531: an overwrite gets ENOSPC beside a full node that is behind

## Status

Fixed, at versions 20 and 21. It lost no data. 0.3.0 has it.

## How it showed

A tester of [parked writes](../parked-writes.md) found it. One node of three had filled, and the guest had written on: 1 MiB more in one run, and 60 in the others. Then a second node was killed.
An overwrite of a block that the full node had was parked, and got ENOSPC once the absence had lasted 30 s (D17). On 0.3.0 that took 3 s.

The same overwrite succeeded at once after a trim of 64 KiB elsewhere in the volume, but not after one of 4 KiB. It also succeeded on another disk, on which the full node had missed nothing.

## Cause

`Follower::has_room` let a full follower take overwrites only while it was in step with the log. One that is behind may have missed the very block, and would then spend its last room. The target could not tell.
The trim only took that node back under 94%, where any write is sent to it.

## Fix

When no majority can be had without such a follower, the target asks it for the blocks first ([`overwrites.rs`](../../crates/core/src/replication/target/overwrites.rs)). It logs the write if all of them come.

| Option | Verdict |
| --- | --- |
| Send it every overwrite | Missed blocks would exhaust it, and it would then take no overwrite of any volume |
| Go by the extents that it has missed | It misses overwrites too, so soon it has missed some of every extent |
| Log the write, and [withdraw](../withdrawn-writes.md) it if the follower refuses | Each wrong guess costs an epoch, and risks [H216](H216-restart-beside-a-full-and-a-dead-follower.md) |
| A new message that asks about blocks | It would move no data, but does nothing at version 20 |
| **An ordinary fetch of those blocks** | Chosen. It costs a read and a round trip for each overwrite, only in this state. Answers are kept for 10 s |

## What is left is a limit

A block that the full node has missed altogether is new data to it, though the guest overwrites. Only one replica in reach has room for that write, and success needs two copies.
The full node's last 6% could take some such writes. But nothing bounds them by that, and it is what keeps every other volume's overwrites and trims going.
So that write is [parked](../parked-writes.md), and then gets ENOSPC, as any other that needs room there does.

## Tests

`an_overwrite_goes_on_beside_a_dead_node_and_a_full_one_that_is_behind`, on real processes.
`a_full_follower_that_is_behind_takes_overwrites_of_just_the_blocks_that_it_has` does it at both versions, with and without a snapshot. It also demands that missed blocks take no room.

## What a tester found

The limit stands. What the full node has missed is bounded only by the others' room, and to refuse writes once one node is full would waste that.
On real processes 1,440 overwrites of held blocks all succeeded: in a plain volume, under a snapshot, after its deletion, in a clone and after a rewind. Those queued behind a missed block waited 3 s. The data was right after the target had died.
