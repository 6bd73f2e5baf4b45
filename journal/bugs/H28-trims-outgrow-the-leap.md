# H28: a full node's shard commits nothing once trims have outgrown its leap

This bug is partly fixed.

## How it showed

A full node of 256 MiB had yet to copy a volume of 256 GiB. After trims of 140 GiB of it, that shard committed nothing more. The other shard went on, and deleting the volume cured it.

Found by the review of H1.

## Cause

A trim is never held back, and makes a row for each extent that has a gap. The index so grows past the slabs that were kept for [a leap](H1-a-store-deadlocks-on-space.md), and the pool refuses that.

## Fix

A checkpoint writes alike rows, and the deltas of neighbouring blocks, as runs (`index/runs.rs`). A row without data takes a few bytes, where it took about 60. So long trims, and trims of parts of extents, add little.

Still open: each scattered trim adds some bytes, and no encoding can avoid that. The same node stops after about 900,000 trims of one block.
Only refusing such trims would bound that, and the promises say that a full volume takes trims. Room can't be kept for them either, since the node may be full before it learns what it lacks.

Refusing them was tried, and undone: it held up whole volumes after 5,000 trims ([H55](H55-a-refused-trim-blocked-the-log.md)).

A shard that has stopped so now [drops that replica](../letting-a-copy-go.md), if the other two are whole. Otherwise it may hold one of only two records of those trims, and waits for room.
To end that, followers would have to tell the target in time to give ENOSPC, and the promise would have to change.

To note such a trim only as a wider gap would take a bit for each extent. But that replica could then not confirm the trim, and it is needed to exactly when the other two are not whole. So that was not built.

[Reserving before a rejoin](../reserve-then-rejoin.md) would not end it either: a replica that is needed must log trims whatever it has reserved.

## Tests

`a_full_shard_that_scattered_trims_have_choked_drops_that_replica_and_commits_again` gives a simulated shard 1.5 million trims.
`a_full_node_commits_the_trim_of_a_large_volume_that_it_has_yet_to_copy`, which fails without the fix, and the test after it.
`a_full_node_commits_millions_of_scattered_trims_of_a_volume_that_it_has_yet_to_copy` is expected to fail.

## Cost

The checkpoint's format has changed. Each row and delta that is in no run takes a byte or two more.

## Review

A tester read the encoding, and found that it loses nothing: a run compares whole rows and deltas. A volume of 256 GiB took 600 long and short trims while a node copied it, with restarts of all nodes, and matched a model with each node down in turn. Those nodes were not full, so the first case was not rerun.

A tester found that the fix caused H55. A target that is not yet outgrown logs a trim that both followers drop, and that blocks the volume's log: trims of whole MiBs hang, and a migration gets 503. Refusals began after about 5,000 trims, where the build before took all 24,000.
