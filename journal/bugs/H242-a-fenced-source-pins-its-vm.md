# H242: no connection could be deleted once a source that had written was fenced

A tester of the fix of L190 found it.

## How it showed

A controller died after it fenced such a source. With two disks, the deletion of either of the destination's connections got 409. `status` named only `finish`, which would have given the disks to a stale guest (O12, O10).

## Cause

With no open connection at the source, the end of any other was taken for `finish`. And a source that answered, but couldn't tell where its guest was, was called silent.

## Fix

The end of a destination's connection never finishes, and its last aborts. A source that can't tell gets the message that names both ways on.

## Tests

`a_destination_can_give_up_after_its_source_is_fenced`.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
