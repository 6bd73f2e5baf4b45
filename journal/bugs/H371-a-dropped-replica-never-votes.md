# H371: a replica that was dropped to be built anew never regained its vote

## How it showed

A tester of room restarted a full node while a guest trimmed a third of a volume. The node dropped that replica, another VM took the room, and the rebuild stopped. When a second node stopped, even reads hung (B7, C17).

## Cause

To drop it was [H63](H63-a-full-node-misses-trims.md)'s cure. It asked whether the rebuild would fit now, but no reservation binds a guest.

## Fix

The replica [frees the stale data in place](../letting-a-copy-go.md#freeing-in-place), and keeps its vote. Where it used to be dropped, it asks which extents have changed. At first it asked more widely, which was [L285](L285-a-full-replica-gives-up-a-whole-copy.md). Repair then [takes their trims](H370-catch-up-stops-before-the-trims.md).
A voter is now dropped only if its store is exhausted ([H372](H372-an-exhausted-store-frees-nothing-in-place.md)) or commits nothing ([H28](H28-trims-outgrow-the-leap.md)).

## Tests

`a_full_replica_keeps_its_vote_while_it_frees_what_was_trimmed_in_its_absence` failed without the fix. The tester's case and its control pass. The set-up of H86's two tests [had to change](../replaced-tests.md).

## Cost

A replica that stays full and behind asks again after 10 s, and then at doubling intervals of up to an hour. It uses a message that every version answers.

## What a tester of the fix found

Six random runs with trims, snapshots, reverts, clones, kills and reboots all read right, two of them beside nodes of 0.2.0. A salvage from a node that was still behind found L285.
