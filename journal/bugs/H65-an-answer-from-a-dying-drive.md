# H65: `trust-disks` did not end the wait for a node whose drive died after its answer

Fixed since, by [one rule for letting a copy go](../letting-a-copy-go.md): the wait stays, and `status` names it. The rest is as it stood before.

## How it showed

The simulator's seed 1700018684 found it. Two replicas were in doubt after a reboot. The third had the longest log and said so to one of them, and then its log's drive died. The volume had no target, and the write-off waited for one.
That wait is [expected](H27-a-power-cut-that-kills-a-drive.md#what-is-left). But it went on after the operator's word.

One reboot is enough, as seed 1800007851 showed. There the rebooted replica had both answers, and was behind. The third node's log was the longest, and its drive had died just before its last answer.
No node reported a doubt that held the volume up, so the command had nobody to go to. The wait was the same 120 s later. Once the third node was stopped, the doubt was reported, the command worked, and all checks passed.

## Cause

The replica that had the answer backed no shorter log. Only the answers of nodes that were out of touch could be waived, and this one ran, though it could not flush a vote.

## What was tried

A peer that had flushed nothing for 3 s counted as away too. That could [lose a write](L57-a-word-waives-a-slow-node.md), which is worse, so it was undone. The word would have to name the nodes that it gives up.

## Test

Expected to fail: `an_operators_word_ends_the_wait_for_a_node_whose_drive_died_after_its_answer`, and `one_rebooted_node_says_that_it_waits…`. They ran those seeds until a change re-rolled one, and now stage the same faults.
`nodes_that_have_only_restarted_do_not_wait…` tells the same story without a reboot, and passes.

## Review

A tester broke the attempt: that is L57. The word that an operator gives for an absent node now also drops the answer of a node that is up, if its drive is slow or fails for a while. If the rebooted disk has lost a write, the other two then elect without it, and the intact copy is overwritten when its drive recovers. That happened in 6 of 7 runs, and in none of 6 before the fix. So the command risks more than it did, and neither it nor the status names that second node. Nothing was lost without the word, or with a disk that had kept its writes. By reading, nothing but the word ends a doubt sooner than before. The seed was not rerun.
