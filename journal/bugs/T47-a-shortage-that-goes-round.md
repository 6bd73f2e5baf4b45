# T47: targets move twice when a shortage of CPU goes slowly round the nodes

## Status

Open. No fix has been tried.

## How it showed

In [a run on a hundred nodes](../a-million.md), 1,414 targets left nodes outside the lost rack, and 29 moved twice. CPU was being stolen from them.

In the simulator, each of five racks is starved for 4 s in turn. All 120 targets move, and 54 move again. That the real run had this cause is not proved, and its long waits are not reproduced.

## Cause

From reading: trouble counts as [going round](../starved-fleet.md) only if more than half of a node's peers have had it in the last 5 to 10 s.
A slower round condemns each node in turn, and a target that has just moved leaves as readily as any.

## Fix

Untried: ask for more evidence before a target moves a second time, or remember for longer what peers have had. Either keeps targets on a sick node for longer.

## Tests

`no_target_moves_twice_while_a_shortage_of_cpu_goes_slowly_round_the_racks`.
