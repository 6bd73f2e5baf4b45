# T261: a pause that began in a heartbeat's turn was not remembered

## Status

Fixed. No answer was wrong. It came to matter with the fix of [T200](T200-one-pause-slows-every-failover.md).

## How it showed

`no_target_moves_twice_while_the_racks_are_paused_by_turns` failed in one run of nine. The second rack to pause lost its targets too, and some had just come from the first.

## Cause

A pause is [a gap in the times that heartbeats bear](../remembering-starvation.md). The first counted only if the peer was lost when the heartbeat with the gap came.
A node that is stopped after it has read its clock, and before it has sent, first sends heartbeats from before the pause. They have no gap, and end the loss. The next ones have the gap, and found the node in touch.
All of its peers so missed the pause. Of the first rack's two nodes only one was then known to have paused, and the fleet becomes patient only with two.

The simulator could not show it, since its turns are never cut in two.

This was found by reading. Stops that were aimed 130 to 400 µs after the heartbeat's timer moved a target twice in one of nine runs of a release build, and in none of six of a debug build with the fix. Those runs are too few to prove anything.

## Fix

A gap counts if the peer was lost at any time within the gap's length.

At first any 400 ms without a round trip counted too, for shards that are late themselves and so wait a pause out. A target whose links were full then passed for one that pauses, and its death stalled a request for 2.1 s.

## Tests

`a_pause_is_remembered_wherever_in_its_turn_the_peer_was_stopped`.
