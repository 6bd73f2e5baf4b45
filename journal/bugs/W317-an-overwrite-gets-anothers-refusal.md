# W317: an overwrite that had waited 5 s got another write's ENOSPC

## How it showed

A review of admitted limits found that it broke D17. It lost no data.
On three full nodes that were paused for 5.5 s, 8 of 8 overwrites in a queue of 32 were refused, and 121 of 256 in a queue of 1,024.

## Cause

Each refusal costs a new session. So that a deep queue is answered within 10 s, the agent failed every write that had waited 5 s behind a refused one.

## Fix

The target already judges each write's need of room, even behind a refused one. The agent threw those answers away.
Now it keeps them, and fails an old write only if that write was itself refused. The others are tried again.
One session still ends a whole window of writes that need room. A refusal that comes after the new session has opened counts at the next.

## Tests

`an_overwrite_that_has_long_waited_behind_a_refused_write_is_tried_again` and `a_deep_queue_on_full_nodes_is_answered_in_time_and_its_overwrites_land`.
On the paused nodes no overwrite is refused any more, and the longest wait is 5.6 s.

## Cost

No format changes. A write whose refusal is lost or late takes one more session.

## What a tester of the fix found

No overwrite failed after pauses of 5.5 s, on nodes of 0.2.0 either. A deep queue can still wait for 25 s, as it could before: that is T175.
