# W319: beside one full node, a replica that is away counts as full

## Status

Open. It loses no data.

## How it showed

LIMITS.md admits it. A reviewer of the admitted limits showed that it breaks C11 and C16: two replicas have room, so ENOSPC lacks its cause.

## Cause

A target holds such a write for 3 s, and then refuses it (`Shortage::may_end`).

## Fix

None was built. The target could hold the write until the replica returns. But a host's writes land in order, so that would hold its trims too, which alone can make room. It would also stall I/O with two replicas in reach, against B7.
`one_full_disk_gives_a_clear_error_once_another_node_stays_away` demands the refusal for that reason. A longer wait would mend only absences of under 10 s.

## Tests

`a_write_beside_one_full_node_waits_for_a_replica_with_room_that_is_away` is expected to fail.
