# W10: a revert that didn't fit was accepted, and reads then got ENOSPC

## How it showed

A volume was reverted on nodes that were 70% full. They filled up, and its reads got ENOSPC, as a filling clone's did on full nodes. The review that made the list found it.

## Cause

A read of an unfilled extent was answered only once the extent had been stored. And a revert was refused only on nodes that were full already.
Taking blocks from other members ([H10](H10-reads-beside-a-full-node.md)) doesn't help, since none of them has the extent.

## Fix

A full replica borrows the extent for the read, and keeps it in memory alone (`store/jobs/kept.rs`). A read lays that over the replica's own blocks, by the rules of a merge. The same goes for a member's patch.

The target estimates what a revert would add, and the call gets 507 if most of the nodes lack room for that. It reserves nothing, and a count that takes over 3 s lets the revert go ahead. Reads work in any case.

## Tests

`a_revert_that_does_not_fit_is_refused…`, `a_revert_is_refused_if_it_needs_more_room…` and `a_clone_that_does_not_fit_is_read_all_the_same` failed before, on real processes. Four stories in the simulator's `origins.rs` read on full nodes. Its judges no longer excuse ENOSPC for a read.

## Cost

Up to 16 extents' data in each full shard's memory, for 10 s. Such reads fetch a MiB again and again. A revert takes up to 3 s longer. A new request in version 18.

## Review

A tester made about 12,000 reads of clones on full nodes among 5,500 trims, and 22 reverts that only just fitted, four of which were left unfilled. All matched a model. **Broken (H35):** after each node has been restarted in turn, reads of a filling clone on full nodes hang until there is room. Each replica then has a gap beside the origin's, and no read fetches both. Nothing is lost. That is [fixed](H35-full-replicas-with-gaps.md).
