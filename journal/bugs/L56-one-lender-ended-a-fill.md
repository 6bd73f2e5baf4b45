# L56: one lender that never had a block ended a fill

## How it showed

A node caught up while the other two drives flipped one bit in every block that they read, and a snapshot was cloned meanwhile. The snapshot recovered, but 256 of 256 reads of the clone got EIO for good. A tester of [L54](L54-a-fill-ended-on-wrong-reads.md)'s fix found it.

## Cause

Since L54, a lender whose own copy may yet read right does not call its answer final. One that never had the block can't know that of the others' copies, and a borrower took its word alone.

## Fix

A borrower that is told that a block is lost asks the other lenders too. The block is given up only if all three say so in one round. Otherwise reads of it are refused, and it is asked for again. Reverts fill the same way.

Telling repair of such copies would have changed how every volume treats rot. Calling no damage final would have stalled the fills that follow a salvage with gaps.

## Test

`a_clone_loses_nothing_that_one_lender_never_had_and_the_others_have_only_read_wrong` fails without the fix.

Two more guard its neighbours. `a_revert_ends_though_a_salvage_has_left_a_gap_in_its_snapshot` shows that a true loss still ends a fill. `a_block_that_one_replica_never_had_and_the_others_have_read_wrong_outlasts_a_snapshot` deletes a snapshot on such a replica, which needed no change.

## Cost

An extent with a lost block is borrowed three times, and a read of it may wait half a second more for each lender that is silent.

A fill that lacks a lost block stalls while one of its source's three replicas is away: until that returns or is replaced, or until `baton volume write-off --fill`. By reading, so does a fill from a deleted source if one of the three never hears of the deletion.

## Review

A tester reran the case on real processes (clone, clone afterwards, revert), and all three passed. After a salvage that left some 46 of 64 MiB lost, a clone, a revert and a clone whose source was deleted at once each ended its fill within 2 s, with no wrong read. With one of the source's replicas down, the clone stalled until that returned, as it did before the fix. The revert now stalls too, which is the cost recorded here; both ended once the node was back. A source that is erased while a clone fills was only read.
