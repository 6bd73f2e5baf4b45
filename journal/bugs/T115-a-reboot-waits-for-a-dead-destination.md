# T115: a reboot beside an emptied node waits for a move's dead destination

This bug is open, and no fix is possible. It is the rest of [T80](T80-a-reboot-waits-for-a-silent-node.md), which a tester of L85's fix found.

## How it showed

A replica was being moved from C to D, which was down. A rebooted, and B returned empty. The volume stalled until D returned (B7).

## Cause

A, B and C can be in every byte as they would be after another history. There C was cut off, D joined, A, B and D took a write, and A's disk went back to before that.
Only D then has the write, and only D can tell the two apart. `baton node trust-disks` ends the wait at the operator's risk.

## Tests

`a_reboot_beside_an_emptied_node_ends_though_a_moves_destination_is_down`.
