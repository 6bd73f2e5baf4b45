# H236: a node that came back 95% full did not catch up, once

**Open.**

## How it showed

`full_nodes_take_overwrites_without_end_and_catch_up_on_those_that_they_miss` failed once for the author of T93's fix, on an overloaded machine. Node n1 had missed one overwrite, which was acknowledged. It restarted 95% full, and the volume was not healthy 60 s later. No process logged a warning.

## Cause

Not traced. The test then passed 9 times of 9, and 8 of 8 at 7bba9298. The fixes of H89 and W217 had just changed how a full replica counts room.

## Tests

That test, which has no mark. Nothing shows the bug every time.
