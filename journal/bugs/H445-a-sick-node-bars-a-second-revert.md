# H445: one full node, or one hung drive, bars a volume's second revert

A tester of the promises found it. Release 0.2.0 has it too.

## Status

Open. No data is lost.

## How it showed

One of three nodes was full, or its only drive hung. A minute after a revert of 1 MiB, the next still got 503. So did the promotion of a standby whose update had been cut short twice (S4, D6).

## Cause

A volume has one origin, and a revert kept it until every member in touch had filled. Such a member never does.

## Fix

One was built: once a majority has filled and is whole, a revert waits only 3 s for a member that is full or can't flush. It is not in this release, since it gives up that member's own source of the blocks, and no tester had tried it.

## Tests

`one_full_node_does_not_bar_a_second_revert` and `one_hung_drive_does_not_bar_a_second_revert` are expected to fail.
