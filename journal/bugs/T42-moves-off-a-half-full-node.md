# T42: replicas left a node that was half full

## Status

Open. `a_volume_that_cannot_be_healed_is_reported_and_holds_up_no_balancing` is marked as one that may fail. While it is, it can't show that balancing goes on beside such a volume.

## Problem

That test failed once at b66d51c7, beside a build and a benchmark on the same disk. Its writes took 18 s, where the whole test takes 9. Twenty more runs, meant to catch the cause, all passed.

By the members' numbers, two of the small node's three volumes with data had moved to the fourth node before the test killed that one. So nothing was left to balance.
The controller's log of those moves was not kept. Our guess is that the small node was behind and briefly short of room, which the planner takes for a starved replica.

## Decision

None yet. Run it with a slowed drive, and keep the controller's whole log.
