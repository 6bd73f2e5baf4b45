# L4: A move erased the last copies of data that drives had only failed to read

## How it showed

One drive on each of a volume's nodes failed, and the operator removed those nodes. After 31 s the volume had moved, and every block got EIO for good, though the drives came back intact.

The review that made the list found it.

## Cause

One flag meant both "repair can do no more" and "this copy is whole". After 30 s the sources sent their unreadable blocks as damaged, the new replicas gave up, and the old ones were retired on that flag.
The planner's `Finish` erased leftovers on the same evidence.

## Fix

There are now two flags. `repaired` lets a replica vote and serve. `is_whole` is `VolumeCopy::is_whole`, the one definition, and it alone lets another copy go.
A demoted member is retired, and the controller erases a leftover, only once the three that are placed are whole. A learner that is no longer placed stays until one voter is.
A target that is kept only for its data hands over. Repair tries an unreadable block again every 2 s.

`baton status` lists the moves that wait. `baton volume write-off` logs an operator's word for one placement, and the same paths then go on.
The word is needed even if every copy is known to be bad: that knowledge is in memory, and can be stale.

## Tests

- `a_move_erases_no_copy_that_a_drive_has_only_failed_to_read`, and on real processes `removing_nodes_whose_drives_are_failing_erases_no_last_copy`
- `a_move_is_finished_only_once_the_new_copies_are_whole_or_the_old_are_written_off`, for `Finish`
- `a_member_outside_the_placement_is_kept_until_whole_copies_stand_in_for_it`
- `a_move_and_a_fill_that_wait_for_unreadable_drives_are_reported_and_end_on_an_operators_word`
- The random runs fail reads for 36 to 75 s, on one node or all, during moves, clones and reverts (`swarm/last_copies.rs`).

## Cost

A volume that lacks a block keeps a fourth copy after a move, and `node remove` waits, until the block is back, is written again or is written off. It is not moved for balance or room meanwhile.
A follower that is not whole is probed once a second. Messages, records and the volume's state have new fields.

## Review

With the old rule for retirement put back, `a_move_keeps_the_only_member…` fails, and `a_move_erases_no_copy…` does not: that one does not guard this rule. By reading, the test of `Finish` fails without its condition.
By reading too: a member on a lost disk is removed with no question, but its data is not erased until the placed copies are whole. A report of wholeness can be stale, but the newest member has just written every block.
The command line's write-off names the volume's id and the placement. Nothing was found. The judges' changes have [verdicts of their own](../replaced-tests.md#one-meaning-of-whole).
