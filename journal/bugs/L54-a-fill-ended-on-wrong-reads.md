# L54: a clone or a revert lost what its source's drives had only read wrong

## How it showed

For 5 s, three drives flipped one bit in every block that they read, and a snapshot was cloned meanwhile. The snapshot recovered, but 96 of 256 reads of the clone got EIO for good. A tester found it.

## Cause

A lender's answer was final once no replica could give a block. But since [L43](L43-garbled-reads.md) such a block is kept, and may come back. The clone counted as filled, and let go of the snapshot.

## Fix

A loan is not final while one of its blocks is marked as damaged, and still has its sum and its place on the lender. The clone takes the other blocks and asks again, as for those that [can't be read](L5-clones-lost-unreadable-blocks.md).

## Test

`a_clone_loses_nothing_that_its_sources_drives_have_only_read_wrong` fails without the fix. Two older tests demanded that such a fill end, and were [changed](../replaced-tests.md#wrong-reads-and-drives-that-are-all-gone).

## Cost

If a block has truly rotted on every replica of the source, the fill stalls until the clone overwrites that block, or until `baton volume write-off --fill`.

A lender that never had the block, because it was rebuilt or caught up while all others read it wrong, still ended the fill. That is [L56](L56-one-lender-ended-a-fill.md).

## Review

A tester reran the case for a clone, during the wrong reads and just after, and for a revert. All three pass. With real rot on all three replicas the fill stalls and status says so. Only the bad blocks get EIO, and an overwrite or `write-off --fill` ends it. Until then a second revert is refused.
What the fix leaves is a real loss, L56. One replica caught up while two drives read wrong for 10 s. A clone that was made meanwhile lost all its blocks in both runs, and one made a second later lost some. A revert lost some in one run of three. The older build loses the clone too.
