# H236: a node that came back 95% full did not catch up, once

## How it showed

`full_nodes_take_overwrites_without_end_and_catch_up_on_those_that_they_miss` failed once for the author of T93's fix, on an overloaded machine. Node n1 had missed one overwrite, which was acknowledged. It restarted 95% full, and the volume was not healthy 60 s later. No process logged a warning.

## Cause

The test took for granted that all three replicas keep up while it fills them. Two may overshoot 92% before writes are refused. A third that has fallen behind catches up on new data only as far as 92%, as designed.

With n1 paused for the last 15 MiB, the test failed at the same wait in 2 runs of 3, on the code from before the fixes of H89 and W217. The others held 375 MiB, and n1 held 368.
That the first failure came about in this way is inferred: its logs don't say how full each node was. Left alone, the test passed 76 times of 76 with those fixes.

## Fix

From 85% on, the test waits for all replicas before each write.
