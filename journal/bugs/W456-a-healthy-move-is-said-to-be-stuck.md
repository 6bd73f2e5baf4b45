# W456: a healthy move was said to be stuck

## How it showed

While a removed node's replica was being copied, `baton status` said that the move could not end, and offered `volume write-off --accept-data-loss`. The command itself refused. `volume show` said that the replicas lacked blocks.

## Cause

A target reported its volume as lacking if any three voters were current, and the three *placed* members were not all whole. During a move the old three are current, and the new one is still copying. The volume's view made the same test.

## Fix

Both now demand that the placed members themselves are current voters. That is also what the write-off demands, so it is advised only where it would work. A volume with three current replicas is healthy while it moves.

## Tests

`a_move_that_is_still_copying_is_not_said_to_lack_blocks`. `a_move_and_a_fill_that_wait_for_unreadable_drives…` shows that a move which is stuck is still reported.

## What a tester found

Its case passes: a healthy move was not said to be stuck. Nothing further was tried.
