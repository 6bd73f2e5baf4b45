# W69: a `node drain` that was still running undid an undrain

## How it showed

A tester of [W68's fix](W68-a-late-check-undoes-an-undrain.md) undrained a node while the command that drained it was still checking. The node was then draining again.

## Cause

The command's later checks were plain drains. One that came after the undrain found the node active, and drained it.

## Fix

Those calls now say `if_draining`. Such a call commits nothing, and is refused unless the node is draining both before and after its check.

## Tests

`a_drain_command_that_is_still_checking_does_not_undo_an_undrain` failed without the fix. The tester's script passes.

## Cost

One more field in the API.

## Review

A tester reran the case: none of five undrains was undone. Drains of an active, a draining, a removing, a removed and a dead node all got the right answer. No fault was found.
