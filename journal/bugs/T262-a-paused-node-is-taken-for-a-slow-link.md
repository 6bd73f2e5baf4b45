# T262: a node that has paused is taken for one with a slow link

## Status

Fixed. No answer was wrong.

## How it showed

`no_target_moves_twice_while_the_racks_are_paused_by_turns` failed in one of three runs since [T261](T261-a-pause-that-nobody-remembers.md) was fixed, beside the rest of the suite and a build.
The first rack to pause lost its targets, as it may. Then one node of the second rack was judged sick, "with long round trips: 1222.9 ms for a request, against 12.8 ms at its peers". Some of its targets had just come from the first rack.

## Cause

Our first guess was a heartbeat whose round trip spanned the pause. But the next heartbeat replaces that figure, and TCP's own round trip caps it.

It was the *standing queue* that a sender tells its peer of. That needs two late answers in a row, so a pause alone makes none. A pause that follows a hiccup does, and in that run the disk was slow (write p99 of 26 to 75 ms).
The sender then tells of the last delay, the whole pause, for up to 1.25 s. The shard took off only how late its *present* heartbeat was, which after the first was nothing.
So it had over a second of evidence against its links. Only a lack of CPU is [waited out](../remembering-starvation.md).

On real processes, five nodes were stopped for 1 s by turns:

| Before each stop | Result, one run each |
| --- | --- |
| Nothing | Nobody was judged sick |
| A stop of 90 ms, and 100 ms of running | The first such node was "sick, with long round trips: 982.7 ms", and lost its 12 targets |

## Options

| Option | Verdict |
| --- | --- |
| Tell only the lesser of the last two delays | Not built. It changes how every narrow link is found. |
| Take the pause off all measurements | Not built. A node that pauses every 2 s could then hide a slow drive. |
| Have a sender take its own pause off the queue that it tells of | Built, and dropped. In 24 simulated stories in which all of a node's senders paused, it was never blamed without this. |
| **Take the pause off the queues that peers tell of** | It changes nothing in a shard that has not paused. |

## Fix

A shard remembers a pause of 250 ms or more for 2 s. Twice its length is taken off each queue that the shard hears of meanwhile.
A link that narrows just then is found up to 2 s later.

The test's cluster was then stopped rack by rack, eight times a run, each after a hiccup of 30 to 100 ms. Old and new debug builds ran side by side, on a busy machine.

| Three runs | Before | After |
| --- | --- | --- |
| Nodes that were judged sick | 3, 2, 0 | 0, 0, 0 |
| Most changes of one target | 2, 2, 1 | 1, 1, 1 |

Three or more hiccups in a row can still add up to a verdict, if the last is shorter than 250 ms. That was found by reading, and such a node is far slower than its peers for much of that second.

## Tests

- In the simulator: `a_pause_that_follows_a_hiccup_is_not_taken_for_a_slow_link`. Of twelve such stories, nine had that verdict without the fix. Of 22 with it, none had any.
- The test in which it showed, which is unmarked again.
