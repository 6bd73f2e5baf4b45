# W319: beside one full node, a replica that is away counts as full

## Status

Fixed in version 21 for an absence of up to 30 s. A longer one is a [limit](../../docs/LIMITS.md#space). It loses no data.

## How it showed

LIMITS.md admits it. A reviewer of the admitted limits showed that it breaks C11 and C16: two replicas have room, so ENOSPC lacks its cause.

## Cause

A target holds such a write for 3 s, and then refuses it (`Shortage::may_end`).

## Fix

The host now [parks the write](../parked-writes.md), until the replica has been away for 30 s.

After that the answer is ENOSPC, though the absent replica may have room. No other answer seems possible. Success needs two copies, and only one replica in reach has room.
To wait longer only moves the limit, and meanwhile QEMU can neither pause nor migrate the guest. Nor can anyone in reach tell whether the absent replica has room, or will return.

Before that, two longer waits were built in `Shortage::may_end`, and undone. Each passes the test below, and breaks these three:

| Test | No limit | 9 s |
| --- | --- | --- |
| `one_full_disk_gives_a_clear_error_once_another_node_stays_away` | No write is refused in 20 s | A trim or read is unanswered after 2 s |
| `one_full_disk_gives_a_clear_error_once_another_takes_no_writes` | Unanswered after 10 s | A stall of 10.4 s |
| `writes_that_overfill_one_follower_are_answered_though_the_other_has_died` | Unanswered after 10 s | Unanswered after 10 s |

Two replicas are in reach, so B7 asks for an answer within 10 s. Only one of them has room, so that answer can't be success. For a longer absence, B7 and C11 can't both hold.
A host's writes also land in order, so a held write holds its trims, which alone can make room.

## Tests

`a_write_beside_one_full_node_waits_for_a_replica_with_room_that_is_away`, the simulator's `parking` stories and, on real processes, `a_write_waits_beside_a_full_node_for_one_that_is_away_and_a_trim_passes_it` fail without the fix.
`a_write_that_overtakes_a_parked_one_is_caught` plants a bug.

`a_write_beside_one_full_node_is_refused_once_another_has_been_away_for_30_s` shows the limit.

## What a tester of the fix found

Beside a full node, the other two were killed by turns for up to 9 s, under 200,000 requests, with snapshots, reverts and restarted agents. None got ENOSPC, and every sector read right. Without the fix, ENOSPC came within a minute.
The argument about a long absence [stood](../attacks-on-limits.md).

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `a_write_beside_one_full_node_gets_no_error_while_two_replicas_have_room` is expected to fail.
