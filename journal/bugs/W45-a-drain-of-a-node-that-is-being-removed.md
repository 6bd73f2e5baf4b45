# W45: a node that was being removed was called drained with no check

## How it showed

A tester drained a node whose removal was under way, while another of its volume's nodes was down or was drained next. Every command exited with 0, and I/O was held once they were stopped.

## Cause

The call returned early for such a node, though it votes until its replicas have moved. Nor was anything recorded that a second drain could see.

## Fix

That drain is refused with 409, and says to wait for the removal or to end it. So the guide's loop no longer ends a removal with its `undrain` either.

## Tests

`a_node_that_is_being_removed_is_not_called_drained_while_it_still_votes`.

## Cost

To restart such a node with no stall, end its removal first, and begin that again afterwards.

## Review

A tester reran the case with a node down: the drain is refused. The other order still passes: a drained node that is then removed counts again, so a second drain is allowed, and I/O is held once both are stopped (W60).
