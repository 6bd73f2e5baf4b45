# W68: a drain's second check undid an undrain

## How it showed

A tester gave up on `node drain` while another node was down, and undrained the node. That exited with 0, and the node was then draining again. [W48's fix](W48-a-drain-beside-unfit-replicas.md) had caused it.

## Cause

The command now repeats its call, and each repeat committed the mode. One that met the undrain's commit was begun afresh.

## Fix

The drain of a node that is already draining only checks, and commits nothing.

## Tests

`a_drain_that_is_being_checked_again_does_not_undo_an_undrain`.

## Cost

None.

## Review

A tester raced a repeated drain with an undrain 12 times, on two controllers, and the node stayed active. **Broken in part (W69):** if `node drain` is still running, its next check drains the node again after the undrain has exited with 0, in 5 of 5 tries.
