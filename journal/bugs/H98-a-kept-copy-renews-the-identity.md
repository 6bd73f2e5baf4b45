# H98: a node that had once lost a write gave up its replicas at every restart

## How it showed

A review of 0.2.0 found that the simulator's seeds 6030356 and 6032418 ended with "a move has not ended". In each, a shard whose drive had been emptied took a new identity again at later restarts, with no new fault.
Another node then lost its disk, and volumes were left with one voter of three.

Real processes do the same. It needs no lost drive: one rotten byte in an unapplied write is enough.

## Cause

A start that finds an unapplied write with damaged data counts it as lost, and the shard takes a new identity. Its copies are kept for their successors to start from.
The damaged entry stays in such a copy until that rejoins its volume or is erased, which may be never if the volume has no majority. Each start found it again, and gave up all the replicas that had joined since.

It lost no write by itself. The copies were kept, with their logs. But a volume whose other node was down stopped until that returned, and one whose other node was lost needed a salvage. Each renewal also left every volume of the shard one fault nearer to that.

## Fix

The shard decides, since only it knows its identity. A damaged entry counts only in a copy that is a member on the present disk (`has_damaged_entry` in `identity.rs`). No other copy ever runs as a replica: one that rejoins drops its unapplied entries.

The store no longer notes such an entry in its root. The entry is its own evidence, and the note made a start that was cut short renew the identity again.

## Tests

These fail without the fix:

- `a_write_that_went_with_a_drive_costs_a_shard_its_identity_only_once`, for the repeated renewals of seed 6032418;
- `volumes_outlast_one_nodes_emptying_and_the_restart_of_another_that_once_lost_a_write`, for the end of seed 6030356;
- `a_damaged_write_in_a_kept_copy_costs_no_other_volume_its_replica_at_a_later_restart`, on real processes.

The fix of [W119](W119-trims-wedge-full-nodes.md) had re-rolled both seeds by then, so their passing shows nothing. The cause was read from their traces, and seen in a start of the re-rolled 6032418.

## Cost

A start checks each member's unapplied writes once more. No format has changed, so it holds for copies that earlier releases kept.

## What a tester of the fix found

With a rotten write and up to nine killed starts, every read was right.
