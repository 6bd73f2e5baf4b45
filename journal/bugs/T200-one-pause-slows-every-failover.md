# T200: one node's pause slows every later failover

## Status

Fixed from version 21. It came with the fix of [T47](T47-a-shortage-that-goes-round.md).

## How it showed

One node stopped for 0.6 s. Fourteen seconds later another rack went silent, and its volumes waited for 2 s in place of 125 ms. A large fleet would always be in that state.

## Cause

A shard kept one memory of starvation, and gave every peer four times the longest pause that it had seen.

## Fix

[The memory](../remembering-starvation.md) is kept for each node. Only a node that has itself paused or been starved gets the longer wait. All get it once two nodes have, and a tenth of those that the shard knows. The shard's own pauses count.

A shard has only 4 to 18 peers, and often just one in each rack. With its own evidence alone the simulator's tests passed, since they place at random. On real processes a second rack's pause then moved 14 more targets, some for the second time.
So each heartbeat tells of one node that its sender has seen starved. Version 20 has no such field, and there one node still makes its peers patient with all.

A shard's patience with its own lack of CPU is unchanged. It holds no failover up, so one starved peer still begins it.

## Cost

If single nodes pause by turns, the first two lose their targets, or the first tenth of a large fleet. It used to be only the first. A volume can so move twice.

## Tests

`one_nodes_pause_slows_no_later_failover_of_other_nodes`: the silent rack stalls for 109 ms without the pause, and for 110 with it.
T47's tests pass unchanged. Three tests of T87 made the fleet patient with one node, and now use a rack.
