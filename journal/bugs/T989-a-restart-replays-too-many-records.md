# T989: a restart replays too many records

## Status

The restart is fixed. **An emergency checkpoint is still one turn,** and a rewind's turn is shorter but not bounded.

## Who found it

An independent tester.

## How it showed

After a kill during a fill or a merge, the store's `scale` example took 2.0 to 2.5 s of CPU to start, against 0.8 s after overwrites. That is three times the documented worst. A rewind and an emergency checkpoint each take one unbounded turn.

## Cause

The log between checkpoints was bounded in bytes, but replay also costs about 5 µs for each change. Small writes make under four changes for each block of log. A fill or a merge logs no data, and makes about 25.

## Fix

Four changes count as at least a block of log, both for when a checkpoint is due and for its pace (`store/src/checkpoint.rs`). A restart goes on counting from what it has replayed.
It takes the larger of the two measures. Their sum would have made checkpoints nearly twice as frequent under small writes, for no gain.

A copy of the example's store was restarted after each 1.5 s of its CPU, with `--terabytes 0.108 --shards 1 --aged --snapshots 7`. This is one run of each build, on a busy machine.

| The worst restart: CPU s; changes | Before | After |
| --- | --- | --- |
| In the fill | 2.52; 365,000 | 0.61; 43,000 |
| In the merge | 1.81; 460,000 | 0.59; 74,000 |
| Under small writes | 0.81; 87,000 | 0.74; 75,000 |

A rewind looked at each extent that its copy lacks, which in a catch-up may be all of them. It now joins those as bitmaps.

## What it cost

More checkpoints while a store is filled or merges. The example's fill, which writes no data to any drive, took 18% more CPU, and its whole run 10%.
By arithmetic a large store writes a block of checkpoint for each 8 to 16 changes, which adds 1 to 2% to the bytes of a fill in writes of 64 KiB. Small writes have no more checkpoints than before.

## What is left

- **An emergency checkpoint** encodes the whole index in one turn. The pool must be told its exact size before the waiting frames are dropped, and no change may come between. To slice it, the log would have to hold the later changes apart until then.
- **A rewind** still goes through its volume's damaged rows, the extents with gaps of their own, and its masks.

## Tests

- `costs::a_restart_after_a_fill_replays_no_more_changes_than_its_bytes_allow_for`
- `missing_blocks::tests::a_rewind_does_not_go_through_each_extent_that_a_catch_up_lacks`
- `starved_logs::no_turn_of_an_emergency_checkpoint_goes_through_the_whole_index` is expected to fail.
