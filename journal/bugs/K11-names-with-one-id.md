# K11: a host with a well-chosen name is another host

## How it showed

A host was invited under a name with the same id as h1, and read h1's volumes.

The review that made the list found it.

## Cause

An id is a CRC of the name, and nodes know a member by nothing else. Only a later registration compared ids, and the nodes never ask about that.

## Fix

An invitation, and again the join, is refused if the name has the id of another that is invited, known or revoked. `baton cert issue` has no catalog to ask, and makes no such check.

## Tests

`a_host_cannot_pose_as_another_by_its_choice_of_name`.

## Cost

Each invitation and join reads the lists of members.

## Review

By reading, two invitations at once, a join and a revoked namesake are all caught. `baton cert issue` is not, as is said above.

One new bug, since fixed: [K16](K16-revoking-a-namesake.md). Since the fix of K6, members are shut out by id, and no longer by name, and `revoke` doesn't look for a namesake. So revoking an impostor's name shuts the real h1 out for good.
`revoking_a_name_does_not_shut_out_another_host…` shows it on real processes.
