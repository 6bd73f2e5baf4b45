# T173: a destination's write-off and a reboot wait for each other

## Status

Fixed from version 21. It was seen only in simulation, with no loss and no wrong answer.

## How it showed

A sweep of new seeds failed 9116564 with "a move has not ended". One voter had lost its disk, and the others had rebooted.
The destination of the volume's move had lost a drive, and could not start without a write-off. It listed no replicas.
The node and the volume both stayed down (B7).

## Cause

The rebooted voters wait for the destination's answer, as in [T115](T115-a-reboot-waits-for-a-dead-destination.md). A node that can't start gives none.
Its write-off needs the volume's target, or a copy from every voter on another node (`bar_of_partners`). There is no target, and one voter's copy is gone.
The node's own list of replicas does not count by itself.

`baton node drive write-off NAME --accept-data-loss` on the destination ends both waits.

## Fix

The destination now [answers while it waits](../answering-while-down.md).

## Tests

`a_destinations_write_off_and_a_reboot_do_not_wait_for_each_other`.
`a_reboot_ends_once_an_operator_approves_the_destinations_write_off` shows the remedy.
