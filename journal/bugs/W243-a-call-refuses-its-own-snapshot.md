# W243: a call refused its own snapshot

A tester of the fix of W240 found it.

## How it showed

A snapshot raced its volume's deletion and a new volume of that name. One in ten got 409, and was listed all the same (S1, A8).

## Cause

A later try of the call found another volume under the name, and took the snapshot for a stranger's.

## Fix

A call remembers the id of the snapshot that it has ordered.

## Tests

`a_call_knows_its_snapshot_though_its_volumes_name_has_passed_on`.

## Cost

None.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it on real processes.
