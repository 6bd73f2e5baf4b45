# T88: a harsh shortage of CPU that goes round still moves targets

This bug is open. It is what the fixes of T47 and T87 leave, and the author of the second found it.

## Cause

A starved node keeps its targets only until requests have waited 3 s for it. If each node in turn is that badly starved, its targets move each time (B10).

## Options

Waiting longer was tried, and stalled writes for up to 31 s beside two healthy replicas (T87). Nothing tells a node that will recover from one that won't.

## Tests

`a_harsh_shortage_that_goes_round_moves_only_the_first_racks_targets`.
