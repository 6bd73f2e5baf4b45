# H281: `baton up` failed once another machine had taken a member's name

## How it showed

A review of 0.2.0 found it admitted under [H47](H47-up-after-a-revocation.md). In a test, a start waited 60 s for the replaced host, and failed.

## Cause

Only revoked and removed members were excused.

## Fix

A start that finds a member late also reads the rosters that its first five nodes have saved. It goes on without any member whose key one of those refuses.

## Tests

`a_local_cluster_comes_up_again_without_a_member_that_has_been_replaced` fails without the fix.

## Cost

None. A cluster at version 18 has no roster, and still waits.

## What a tester of the fix found

With a host and a node both replaced, `baton up` came back in 2 s with its data.
