# T62: requests take over 10 s when round trips jump to 820 ms on a starved machine

This bug is open. It showed in a run of the tests, and is what is left of [T24](T24-everyone-very-far.md).

## How it showed

`bench::sick::requests_end_in_time_when_all_nodes_are_suddenly_very_far_apart` failed once, on 32 cores at a load of 60 to 90.
Its workload was then run eight at a time, at a load of about 93. It broke P4 in 5 of 12 runs of 0.2.0's code, and in 3 of 12 with [T61](T61-slow-drives-hide-a-lossy-node.md)'s fix.
Two at a time, at loads of 25 to 37, all 12 runs passed.
The stalls that were looked at took 10.0 to 11.0 s. No target moved, no node was called sick, and no answer was wrong in those.

## Cause

Not traced. The busiest disks' backlog is 12.2 to 13.7 s in passing and failing runs alike, so the margin seems to be small.

## Tests

That test shows it, but only on such a machine. It has no mark, since one would also excuse it on any other.
