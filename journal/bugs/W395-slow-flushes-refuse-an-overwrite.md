# W395: on full nodes, slow flushes gave an overwrite ENOSPC

A tester of the core found it. 0.2.0 has it too. No data is lost.

## How it showed

All nodes were 95% full, and overwrites worked. Both followers' drives then took 1.3 s for each operation, and overwrites got ENOSPC (D17, C11).

## Cause

Once any follower was nearly full, a target demanded a majority that has room and flushes within a second. That keeps a write from depending on a disk that can't take it.
But a follower that is in step spends no room on an overwrite.

## Fix

`lean_on_a_full_disk` demands that majority only if some voter lacks the room for this kind of write.

Beside a full follower that is behind or exhausted, a slow replica still counts as having no room. That is of [W319](W319-enospc-while-a-replica-is-away.md)'s kind. The tester saw it once, and it has no test of its own.

## Tests

`an_overwrite_on_full_nodes_waits_for_slow_flushes` fails without the fix.

## Cost

None is known. No format has changed.

## What a tester of the fix found

No overwrite failed on nodes that were 94.8% full, with flushes of 1.3 s, even with a node down.
