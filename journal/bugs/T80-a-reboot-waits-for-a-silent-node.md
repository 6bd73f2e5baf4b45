# T80: a reboot beside an emptied node waits for a node that the controller can't hear

This bug is open. The fix of L85 brought it in, and a tester of that fix found it. The fix stays, since L85 loses data.

## How it showed

One node rebooted, and another returned empty. The volume stalled while a move's destination was down, or while only the controller's link to the third node was cut (B7). 0.2.0 serves within a second.

## Cause

A controller vouches for a volume only once it has heard every shard of its placement.

## Options

It could answer with the highest index that it has heard, and name the silent shards. The replica would go on if it has heard those itself. That was not built, for want of time.

## Tests

`a_reboot_beside_an_emptied_node_ends_though_the_controller_cannot_hear_the_third`.
