# W127: clones got 507 on nodes that were 5% full

## How it showed

A tester of upgrades made and deleted a clone over and over, in a cluster that was still at version 18.

## Cause

Version 18's nodes can't reserve room, so the controller kept one level for each: what it would hold once its fills were over.
That level only rose, and was forgotten only after 30 s with no clone. Neither a deletion nor a trim lowered it.

## Fix

The controller keeps what it owes each volume, and adds that to the node's report. Before it refuses, it asks each of those volumes how far its fill has come, and drops those that are gone.

## Test

`clones_that_are_deleted_or_trimmed_give_their_room_back_before_finalising`.

## Cost

Before finalising, a clone that would have been refused takes up to 2 s longer.

## What a tester of the fix found

Four bursts of 40 clones filled nodes to 84% at most, and the room came back after each.
