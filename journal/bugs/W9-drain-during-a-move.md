# W9: a drain was allowed that cost a volume its majority

## How it showed

A replica was being moved off a node, and still voted there. Another of the volume's nodes was out. The drain was accepted, and I/O was held once the node stopped.

The review that made the list found it.

## Cause

The check knew only the volumes that were placed on the node, and a move changes the placement first.

## Fix

A drain weighs the same volumes as a write-off: placed, moving, and left there. It needs a current majority of the members elsewhere, and a majority of the placement too, since the move may end meanwhile.
A target that is leaving a drained node is handed over like any other.

## Tests

`a_node_that_a_replica_is_leaving_is_not_drained…`.

## Cost

More drains are refused while replicas move.

## Review

By reading, with a move that ends meanwhile, a volume with no target, and a mere leftover in mind. Nothing was found.
