# H25, in part: `GET /v1/status` could panic

## How it showed

Once, in a controller's log, while hosts were joining. The other part of H25, a follower's log in memory, has [its own file](H25-a-follower-kept-its-log.md).

The review that made the list found it.

## Cause

The absent hosts of the present roster were subtracted from the hosts of an earlier one.

## Fix

Both come from one roster.

## Tests

None. The window is a few instructions between two tasks, and the function now takes the roster from its caller.

## Cost

None.

## Review

By reading, both figures come from one roster, so the difference can't be negative. About 79,000 calls of status, while an agent was wiped and restarted, all succeeded. No new host joined in those runs. Nothing was found.
