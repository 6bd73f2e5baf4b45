# H53: a full node's doubt never ended while its guest wrote

## How it showed

A tester of [H49's fix](H49-a-full-node-stays-in-doubt.md) kept writes under way. The doubt stayed, and the node was now sent about 11 snapshots a second.

## Cause

A snapshot ends at what the target has applied. The bar is where its log ends, and rose with each answer.

## Fix

A bar only ever falls. Each is safe by itself, since the doubt would have ended had the log been there already.

## Tests

`a_full_disks_doubt_ends_though_writes_are_always_under_way`.

## Cost

None.

## Review

A tester reran the case, which passes. By reading the line is safe: keeping the earlier bar is what already happened whenever the later answers were lost, and a lower bar was taken before too. After an operator's word, a member that returns no longer raises the bar, which is within what that word gives up.
