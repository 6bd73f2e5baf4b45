# L1601: a bad page hid rotten blocks from a check

## Status

Fixed.

## Who found it

The store's model, once it had rot beside merges and caches: about one seed in twenty.

## How it showed

A map page had rotted, and so had a block of its MiB that was newer than the page. A reading found the page, and repair replaced it. The copy then passed for whole, with that block unread.
So before a write-off or a revocation, the last good copy of the block could be given up.

## Cause

A check stops at a page that it can't read. Repair replaces only the blocks that the page spoke for. If the page reads right again first, it replaces none.

## Fix

The store remembers the extents in which a check has stopped. Once no bad page is left in one, it is checked again (`scrub/recheck.rs`). From the same instant until that ends, the copy counts as being read through, so it never passes for whole in between.

To read the newer blocks without the page would have been simpler, but leaves out the page that fails only for a while.

## What it cost

One more reading of each such extent. After a restart, only a new reading or the scrub's next round checks it.

## Tests

`a_copy_does_not_pass_for_whole_with_a_rotten_block_behind_a_bad_page` and `rot_is_found_in_the_seeds_that_hid_it_behind_a_bad_page`, which both fail without the fix.
