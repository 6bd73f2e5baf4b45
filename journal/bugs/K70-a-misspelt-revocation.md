# K70: the revocation of a misspelt name succeeded

## Status

Fixed.

## How it showed

`baton cert revoke host H1` exited with 0, and h1 went on writing.

## Cause

Any name was taken, so that one could be barred before it had connected.

## Fix

A name of which the catalog has no trace in that role gets 404, unless the call says `in_advance`. A key, a row, a revocation or an open invitation is a trace.
`invite --withdraw` had the same fault, and left the real token good. A name that was never invited now gets 404.

## Tests

`a_misspelt_name_passes_for_neither_revoked_nor_withdrawn`. Older tests that revoke made-up names now say `in_advance`.

## What went wrong

A controller that had just become ready could be unknown to its peers for a moment, and a test that revoked it failed now and then. A controller now writes its row before it is ready, and that row counts.

## What a tester found

A name in another case, with another digit or in another role got 404, and so did an invited name in a role that it was not invited for.
