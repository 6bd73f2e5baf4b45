# T126: after a reboot, a volume waits for a node that runs and can't flush

## Status

Open. No data is lost. It is what was left of [H65](H65-an-answer-from-a-dying-drive.md), and a review of the simulator's excuses listed it.

## How it showed

One replica has logged an entry that the others lack. Another reboots, and the first one's only drive dies. I/O waits until an operator acts, by stopping that node and running `baton node trust-disks`.

## Cause

The rebooted disk may have acknowledged that entry and lost it, so it backs no shorter log. The node that has the entry hands it on only as a target, and can't flush the vote that would make it one.

The wait guards a write, and to pass over the node [lost one](L57-a-word-waives-a-slow-node.md). But while the entry is in that node's memory, the others could fetch it.
The same holds if the longest log is a frozen member's, and a learner has it too (seed 1211). A fix needs a new message, and was not tried.

## Test

`a_reboot_ends_though_the_longest_log_is_on_a_node_that_cannot_flush` is expected to fail.

## A redesign

One [was modelled, and not built](../two-models-of-old-hangs.md).
