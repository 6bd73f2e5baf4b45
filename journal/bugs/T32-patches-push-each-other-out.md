# T32: reads of trimmed clones on full nodes waited 10 to 30 s

## How it showed

Full nodes had clones that they could not fill. Those took scattered trims while each node was killed in turn. Afterwards about one read in 25 waited 10 s, and some 30 s.
A tester of [H55](H55-a-refused-trim-blocked-the-log.md)'s fix found it.

## Cause

Such a read needs the origin's patch and the members' in memory at once ([H35](H35-full-replicas-with-gaps.md)). The largest patch went first, and a trimmed block counted as much as one with data.
So the small patches of earlier reads filled that memory. A read with a larger one lost that to the origin's, and the origin's to that, until the others expired after 10 s.

The fault is as old as H35's fix. That the waits were shorter before H55's is probably because most of those trims were refused then.

## Fix

Patches count by the bytes that they take. And a patch pushes out the smaller ones of its own extent last.

## Tests

`patches_of_trims_gather_for_many_reads_at_once` and `the_origins_patch_does_not_push_out_the_members_that_the_same_read_needs`, which fail without the fix. With it, no read in the tester's script waited over 2 s.

## Cost

None. Reads at once whose members' patches hold much data may still push out each other's, as H35 says.

## Review

A tester reran the first case, and it passed. By reading, the change only picks which patch leaves memory, so it can't change what a read returns, and the bound on memory holds. Nothing else was run.
