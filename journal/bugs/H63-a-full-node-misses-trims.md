# H63: a full node frees nothing for trims that it has missed

Fixed since, by [one rule for letting a copy go](../letting-a-copy-go.md). The rest is as it stood before.

## How it showed

A node is full and behind, and is down while its volume is trimmed. It comes back and stays full, so the volume keeps two copies until it is trimmed again or the node gets room. No data is lost.
The author of [H60](H60-a-full-node-and-a-deleted-snapshot.md)'s fix found it by reading. It is older than that fix.

## Cause

A full follower is told of each trim once, as the target applies it. Otherwise only repair would bring it, and that waits for room.

## What was considered

No fix was tried, for lack of time. A target keeps no list of trims that it could send again. Repair could fetch patches on a full node and take only their zeros,
but that changes how patches are merged, where a mistake loses data.

## Test

`a_full_replica_gains_room_by_trims_that_came_while_it_was_down` is expected to fail.

## Review

Not yet reviewed.
