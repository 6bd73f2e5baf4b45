# K42: a revoked controller plants an authority in a member

## Status

Open. No fix has been tried.

## How it showed

The guides admitted it of a thief, and a reviewer saw that the thief may be a revoked controller. With [K41](K41-a-revoked-controller-returns-under-another-name.md) and a controller's address, it gives a member a successor of its own making.
That member trusts it even once the real authority has been replaced. The cluster then shuts the member out, and names it.

## Cause

A member takes any successor that its present authority has signed.

As a partial fix, members could pin the keys of the controllers that they have been told of, and take a successor only from those.
It was left out of 0.3.0. It needs a new record in each member, and a safe way to change it. A member that was away while the controllers were replaced would refuse the real successor.
And one that has missed the revocation would still have the revoked controller pinned.

## Tests

`the_authoritys_key_alone_plants_no_successor_in_a_member` shows that a member's credentials take it. It sends nothing over a connection.
