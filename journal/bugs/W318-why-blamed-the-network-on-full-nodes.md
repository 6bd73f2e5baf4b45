# W318: `baton why` blamed the network on full nodes

## How it showed

A check of the promises saw it during [H160](H160-two-full-followers.md).

## Cause

It named room only once the host had been refused a write. A request that full nodes left unanswered looked like one that was lost.

## Fix

If a disk is stuck and two of its nodes report no room at all, it names those.

## Tests

`a_disk_that_is_stuck_on_two_full_nodes_waits_for_room`. It was not rerun on real processes.

## Cost

None.

## What a tester of the fix found

Its case was not run. Beside one dead node and one full one, `baton why` names only the dead one.
