# W246: a rebuild that expelled one of two voters condemned its own catalog

A tester of the operator's tools found it. 0.2.0 has it.

## How it showed

n3 had lost its vote, and n2 was gone. `catalog rebuild --expel n2` advised a salvage, though the volume went on. Seconds later the catalog counted as old again (O6, O10).

## Cause

A rebuild was sure of a volume only if a quorum had shown its logs. But of two voters, each has all that was committed.

## Fix

It is also sure if the voters that have shown no log are no quorum, and are all given up. While one of them may return, it stays in doubt as before.

## Tests

`last_copies::a_rebuild_that_expels_one_of_two_voters_is_sure_of_what_the_other_has`.

## Cost

None.

## What a tester of the fix found

Its case passes. Nothing more was tried.
