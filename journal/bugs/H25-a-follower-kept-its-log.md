# H25: a follower kept the end of a log in memory

This is only part of H25. The panic in `GET /v1/status` has [another cause](H25-status-underflow.md).

## How it showed

In seed 23007769, a shard at rest held on to log entries.

The review that made the list found it.

## Cause

The floor can fall when a follower returns. An append then carried the lower one, while the target remembered having told the higher. When the floor rose again it said nothing.

## Fix

What a follower is taken to have been told falls with the floor.

## Tests

`a_follower_that_has_been_behind_is_told_the_last_floor_and_frees_its_log`.

## Cost

None.

## Review

By reading: the change can only make a target tell a floor again, and no floor is higher for it. Nothing was found.

By reading, both figures come from one roster, so the difference can't be negative. About 79,000 calls of status, while an agent was wiped and restarted, all succeeded. No new host joined in those runs. Nothing was found.
