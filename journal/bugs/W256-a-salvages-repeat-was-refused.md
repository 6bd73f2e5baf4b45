# W256: a salvage's own repeat was refused

A test of salvages failed with it on a busy machine.

## How it showed

A salvage was recorded, and then answered with 503. The command line repeated its call, got 409 "has a majority, and needs no salvage", and exited with 4.

## Cause

The command line names the copy by its volume, in `of`. By the time of the repeat, that name was the new volume's.

## Fix

Unless the caller names the present revision or id, the volume's own name in `of` is also compared with the volume that it has replaced.

## Tests

`stale_calls::a_salvage_that_names_its_own_volume_can_be_repeated`.

## Cost

None.

## What a tester of the fix found

Repeats were accepted. The 503 that showed the bug was not forced.
