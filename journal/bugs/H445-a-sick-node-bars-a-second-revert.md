# H445: one full node, or one hung drive, bars a volume's second revert

A tester of the promises found it. Release 0.2.0 has it too.

## Status

Fixed.

## How it showed

One of three nodes was full, or its only drive hung. A minute after a revert of 1 MiB, the next still got 503. So did the promotion of a standby whose update had been cut short twice (S4, D6).

## Cause

A volume has one origin, and a revert kept it until every member in touch had filled. Such a member never does.

## Fix

Once a majority has been filled and whole for 3 s, a revert ends without a member that is full or can't flush. The next revert then waits for no member at all, as in [H446](H446-a-clone-waits-for-a-dead-node.md).
That member gives up its own source of the blocks, and fetches them from two copies that have just been made from checked data.

## Tests

`one_full_node_does_not_bar_a_second_revert` and `one_hung_drive_does_not_bar_a_second_revert`.
