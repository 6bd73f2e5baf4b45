# L38: a filling clone lost for good what its source had forgotten with a trusted disk

## How it showed

A reviewer of L26's fix wrote a story for the simulator. A source's node went back to before the snapshot, and an operator trusted it. The clone took every block for lost, and ended its fill, though the copy that was set aside later had them all.

## Cause

A lender that lacked the whole snapshot said that this was final, unless the source had been salvaged. `trust-disks` can lose a snapshot too, and leaves no such trace.

## Fix

A lender that runs and lacks the snapshot never calls that final. The fill stalls and is reported. It goes on after a salvage, or ends on an operator's word.

## Test

`a_clone_loses_nothing_by_an_operators_trust_in_its_sources_disk_that_is_undone`

## Cost

Such a fill needs `baton volume write-off --fill`, even if no copy of the snapshot is left.

## Review

By reading only. Of a snapshot that it lacks, a lender's word is now final only if the source is erased, which a clone's hold prevents. Nothing was found.
