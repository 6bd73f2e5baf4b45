# T1640: a rolling upgrade shuts out a running member

## Status

Fixed. No release had it.

## Who found it

An independent tester, on real processes.

## How it showed

On 0.4.0 a controller had been revoked, and a host mended with `cert issue`. Its VM stalled once two nodes of three were upgraded. The host's log wrongly said that its key had been replaced.

## Cause

Each upgraded member began to [admit only listed keys](../listed-keys.md) at once. Only a revocation checked whom that would shut out.

## Fix

The list binds only once version 22 is finalised. Finalising is refused while a member runs with a key that it would shut out, and names the member and the way on.
Each gateway tells its peers of such members, as text among its reasons for turning members away, since version 21 has no other message for it.

No member is told any more that an unlisted key has been replaced. At version 22 it is told the true reason.

## What it cost

K41 and K42 last until the upgrade is finalised. Where a revoked controller may have the authority's key, finalising takes 3 s longer, for the gateways to report.
A member that is away, and named in `--without`, can't be checked. It is refused when it returns with such a key, until it joins again.

## Tests

`a_key_that_never_joined_serves_through_an_upgrade_and_holds_up_its_finalising`.
