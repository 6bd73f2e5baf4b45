# L26: A filling clone lost for good what a salvage of its source had given up

## How it showed

A source was salvaged from a copy that lacked the snapshot. Its clone took every block for lost, and ended its fill.
The other two nodes returned with the snapshot, and the operator could go back to their copies, but the clone would never ask again.
A reviewer of the fixes of L5 and L9 found it.

## Cause

A lender that lacked the snapshot, or a block of it, answered that this was final. After a salvage it is not: a copy that is set aside may have it.

## Fix

No loan with a missing block is final if the source has been salvaged since the snapshot. The fill stalls and is reported. It goes on after a second salvage, or ends on an operator's word.

## Tests

`a_clone_loses_nothing_by_a_salvage_of_its_source_that_is_undone`.

## Cost

Such a fill needs `baton volume write-off --fill`, even if no other copy is left. A lender can't know that.

## Review

A reviewer found [L38](L38-a-clone-and-a-trusted-disk.md).

A later reviewer found [W38](W38-a-written-off-fill-loses-zeros.md).
