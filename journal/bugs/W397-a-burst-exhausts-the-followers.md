# W397: a burst exhausts followers that are fuller than their target

## Status

Fixed. It lost no data.

## How it showed

A tester of full nodes found it. It is what the fix of [W396](W396-a-burst-exhausts-all-nodes.md) leaves.

The target had 800 MiB. Its followers had 400 MiB, and were 88% full. A guest wrote 4 KiB to each 64 KiB, at a depth of 512. The followers ended at 96%, and another volume's overwrites got ENOSPC (D17). With equal nodes there was no error. Large nodes were not tried.

## Cause

`Shortage::has_room` asks the target's own store, but knows its followers' room only from heartbeats.
A follower that has become `Scarce` refuses new data for 400 ms, so that its targets can hear of that. It then takes whatever they still send, since they can't commit without it. That was a whole window of each volume.

## Fix

The target no longer sends those writes. Once it hears that a follower it needs has just become `Scarce`, it [withdraws](../withdrawn-writes.md) the uncommitted writes that need room, as it did a second later for an exhausted one.
Their hosts send them again, and they are refused. The follower's own check is the bound, so it holds for any number of targets and volumes. No format has changed.

| Option | Verdict |
| --- | --- |
| Bound what is in flight by the follower's margin | Not built. Each of its peers needs a share of the margin, in a new message. The share would have to apply at any fullness, since a heartbeat may be stale, and so would slow small nodes all the time |
| Hold the overwrite | Not built. Nothing ends an exhaustion but trims, so it would be held for good |
| Withdraw whenever only a `Scarce` follower could commit | Not built. Beside a node that has long been full, each hiccup of the third would cost an election |
| Withdraw if it has been `Scarce` for under a second | Chosen. It costs each busy volume one election, and only if a burst passes from `Ample` to `Scarce` between two heartbeats, or the third node is away |

A follower that has long been `Scarce` still takes the writes that were under way when the third node went. If those exhaust it, overwrites wait for that node ([W319](W319-enospc-while-a-replica-is-away.md)).

It also narrows [H215](H215-reboot-beside-full-followers.md) and [H216](H216-restart-beside-a-full-and-a-dead-follower.md). H215 showed with a reboot 2 to 40 ms after a follower filled, and not at 80 ms.

## Tests

`a_burst_of_scattered_writes_leaves_room_on_followers_that_are_fuller_than_their_target` and `short_bursts_of_many_volumes_leave_room_on_a_lone_follower` fail without the fix.

The second tells its story under seeds 0 to 7. Of seeds 8 to 70, seed 41 fails its set-up: the follower is `Scarce` for 50 ms, and then only `Low`, where the test wants `Scarce`. That is no fault of the product.
A second burst was tried, and does not help, since a `Low` follower's volumes take no new data. So the test is unchanged.
