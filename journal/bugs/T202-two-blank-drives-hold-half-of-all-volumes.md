# T202: after a blackout, a blank drive on each of two nodes held half of all volumes

## Status

Fixed from version 21.

## How it showed

Twelve nodes lost power, and two came back with a blank drive each. They shared one volume. About half of 120 volumes waited for an operator.

## Cause

The shared volume barred both write-offs, so both nodes stayed down. Every other volume of theirs waited in doubt for their word.

## Fix

[They answer while they wait](../answering-while-down.md). The shared volume still needs an operator, and the others have two replicas until then, or until they are rebuilt ([H380](H380-one-volume-keeps-a-node-down.md)).

## Tests

`only_the_volumes_that_are_on_both_nodes_wait`, and in the simulator `a_blackout_that_empties_a_drive_on_two_nodes…` and `a_node_that_cannot_start_clears_no_old_disk…`. That catches the planted bug `absent-log-is-destroyed`.
