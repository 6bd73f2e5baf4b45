# H12: A volume that had lost one block was never rebuilt after a node died

## How it showed

One block was bad on the replicas that were left. The learner never became a voter, so the volume stayed at two.

The review that made the list found it.

## Cause

The learner could not ask the dead member, so its repair was put off for ever.

## Fix

Repair has the verdict `Away`, for when only an absent member that is being replaced might help. It does not keep a learner from its place: at once for damaged blocks, and after 30 s for whole writes.
The absent member stays demoted, as in [L4](L4-moves-erased-unreadable-copies.md). A read of the block waits for it, unless the block was found to be lost while it was there. `baton status` says so, and `baton volume write-off` ends the wait.

## Tests

- `a_volume_that_has_lost_one_block_is_still_rebuilt_when_a_node_dies`
- `a_member_that_is_replaced_while_it_is_away_is_kept_until_it_has_given_its_last_copy`
- `a_member_that_may_have_a_last_copy_goes_on_an_operators_word_for_this_placement`

## Cost

The removal of the dead node needs an operator's word for each such volume.

## Review

By reading: the absent member stays demoted until the others are whole or written off, and `Away` never makes a loan final. Nothing was found.
