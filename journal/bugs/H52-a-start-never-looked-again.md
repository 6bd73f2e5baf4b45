# H52: a start that had met garbled reads never looked again

## How it showed

The nodes started while 30% of their reads gave zeros. Long after the drives were well, they still asked to write off intact data. A tester of [L43](L43-garbled-reads.md) found it.

## Cause

A start that waited replayed its logs again only if a read had failed, and not if one had given wrong bytes.

## Fix

It always replays them again. It goes on once it lacks nothing, and changes its request once two replays in a row agree on another.

An approval was good for whatever the next replay lacked, though that might be the garbled one. Now the node asks again if any shard lacks more: a part where it lacked nothing, or all where it lacked a part.

## Test

`a_start_that_found_its_roots_garbled_looks_again`, which fails without the fix. So did the tester's script, which passes with it. Asking again after an approval has no test of its own.

## Cost

A node that waits spends up to a quarter of its time reading its logs, and hears an approval only between replays.

## Review

A tester reran the first script, and the same with noise. The nodes started by themselves. By reading, an approval still covers a later replay that lacks a larger *part* of the same shard. That was not run.
