# H14: two nodes that start without a drained drive cost their volumes a salvage

## How it showed

One of two drives was drained on each of two nodes, and pulled with no `drive remove`. Both nodes waited for a write-off. Given one, both renewed their shards, and the volume had no majority.

The review that made the list found it.

## Cause

In a pool of two, a root counts once it is on either drive. So the drained one might have had the only copy of the latest, and nothing on the other could deny that.

## Fix

Each root names the drives that are being drained, and from then on no revision counts while it is on those alone. That holds until a root that says otherwise is on one of the others.
So a start that finds such a root lacks no later one. If nothing in the index points to the drive either, the node starts without asking. A drive is `drained` only once every shard's root says so.

## Tests

`two_nodes_that_start_without_a_drained_drive_each_cost_their_volumes_no_salvage`, `a_start_without_a_drained_drive_lacks_nothing_unless_it_has_been_undrained`
and `a_root_counts_for_nothing_on_a_drive_that_the_other_still_takes_for_drained`.

## Cost

The root has a new field. If the one drive that stays takes no roots, the log waits for it, or for its write-off, where it used to go on by the draining one.
A drained drive that is absent at a start is given up, as if it had been removed.

## Review

A reviewer found a silent loss in the fix, and mended it. If the drained drive was undrained, and the other was drained and took no root, no drive counted as staying, and so a root counted on the first alone.
A start without that one then asked nothing, and lacked flushed writes. Now such a root must be on every drive, or the log waits for a write-off.
`a_start_knows_what_it_lacks_after_two_drives_have_been_drained_by_turns` fails without that.

Starts without one drive, at random moments in 400 seeds of the wider model, lost nothing unasked.
