# W1107: ENOSPC beside a rebuild

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One small node was full, and the two others were 40% full. One of those was killed, and started empty. Writes waited while it was down, but got ENOSPC from its return until it was rebuilt, 1 to 2 s later. Losing one of its two drives did the same.

## Cause

`may_yet_have_room` (`core/src/replication/target/followers/standing.rs`) counts only voters. The new replica has room and no vote.

## Fix

A write also waits if a majority of the placed replicas has room, counting one that is being built, is in reach and has not stopped for room.

## What it cost

Beside a long rebuild, a write waits for its 30 s before it gets ENOSPC.

## Tests

The case `enospc_beside_a_rebuild`.
