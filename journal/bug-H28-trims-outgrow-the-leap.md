# H28: a full node's shard commits nothing once trims have outgrown its leap

The hang is fixed. Some trims are refused in its place, which can't be prevented.

## How it showed

A full node of 256 MiB had yet to copy a volume of 256 GiB. After trims of 140 GiB of it, that shard committed nothing more. The other shard went on, and deleting the volume cured it.

Found by the review of H1.

## Cause

A trim is never held back, and makes a row for each extent that has a gap. The index so grows past the slabs that were kept for [a leap](bug-H1-a-store-deadlocks-on-space.md), and the pool refuses that.

## Fix

A checkpoint writes alike rows, and the deltas of neighbouring blocks, as runs (`index/runs.rs`). A row without data takes a few bytes, where it took about 60. So long trims, and trims of parts of extents, add little.

Each scattered trim still adds some bytes, and the same node stopped after about 900,000 trims of one block. No encoding can avoid that, since a replica that acknowledges a trim must remember which blocks it hid.
Room can't be kept for them either, since the node may be full before it learns what it lacks.

So once the logs' slabs come to less than one leap for each shard, a trim of *part* of an extent that has a gap needs room, as a write does. A leap is reckoned at twice the index's size.
A follower that is spared the log leaves such parts out, and gets them with its repair. A target refuses them, and so hands over to a replica with room. All other trims go on.

Still open: where two replicas are in that state, as with a clone that no node has room to fill, such a trim gets ENOSPC or waits. The promises say that a full volume takes trims.

## Tests

`a_full_node_commits_the_trim_of_a_large_volume_that_it_has_yet_to_copy`, which fails without the fix, and the test after it.
For scattered trims: `a_full_node_goes_on_committing_though_it_is_told_of_more_trims_than_it_can_record`, and on real processes `trims_that_full_nodes_have_no_room_to_record_are_refused_and_all_others_go_on`.
`a_full_node_takes_millions_of_scattered_trims_of_a_volume_that_it_has_yet_to_copy` is expected to fail.

## Cost

The checkpoint's format has changed. Each row and delta that is in no run takes a byte or two more.
The index's size is an estimate that ignores runs, so trims are refused well before the shard would have stopped.

## Review

A tester read the encoding, and found that it loses nothing: a run compares whole rows and deltas. A volume of 256 GiB took 600 long and short trims while a node copied it, with restarts of all nodes, and matched a model with each node down in turn. Those nodes were not full, so the first case was not rerun.

The refusal of trims: not yet reviewed.
