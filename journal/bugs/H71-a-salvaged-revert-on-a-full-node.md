# H71: after a salvage from a full node's copy of a reverted volume, reads hang

**Status:** ended by [A salvage makes a new volume](../salvage-makes-a-new-volume.md). What follows is from before that.

## How it showed

One node is full and behind. Its volume is reverted, written to, and has another snapshot taken. Then both other copies are lost, and the operator salvages with `--accept-part-built`.
Reads of what that copy lacks should get EIO. They get no answer until the node has room, and EIO only then. No wrong data was seen, and the status does say to make room.

A tester of [H60](H60-a-full-node-and-a-deleted-snapshot.md)'s fix found it, on real processes. The hang is older, but took an earlier fault, which had made the full node skip ahead. Since that fix, a snapshot does so too.

## Cause

By reading: a read is not given up while its extent may still lack something of the revert's snapshot. A full node borrows that for the read, but can't store it, so the extent stays as it is.
The read still fails, for the later write that no member has, and waits again.

## What was considered

No fix was tried, for lack of time. H60's fix stays: without it a full node can keep a volume at two copies for good, and that takes no lost copy.

## Tests

`a_gap_in_a_salvaged_revert_gets_eio_though_its_node_is_full` is expected to fail. Its twin, `…once_its_node_has_room`, differs only in that, and passes.

## Review

Not yet reviewed.
