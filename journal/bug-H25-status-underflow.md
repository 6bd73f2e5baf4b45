# H25, in part: `GET /v1/status` could panic

## How it showed

Once, in a controller's log, while hosts were joining. The other part of H25, a follower's log in memory, is not dealt with here.

## Cause

The absent hosts of the present roster were subtracted from the hosts of an earlier one.

## Fix

Both come from one roster.

## Tests

None. The window is a few instructions between two tasks, and the function now takes the roster from its caller.

## Cost

None.

## Review

Not yet reviewed.
