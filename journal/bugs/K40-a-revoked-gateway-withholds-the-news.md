# K40: a revoked controller kept its members for up to eight minutes

The guides admitted it, and a review of the admitted limits took it up.

## How it showed

A revoked controller went on sending heartbeats, and did not pass on its own revocation. Its members obeyed it until their next visit to another controller, though their peers knew (X5).

## Cause

A member ignored what peers showed it about controllers. If a leaked key could shut controllers out that way, nothing could put it right.

## Fix

Such a proof still shuts nobody out. It makes the member visit the other controllers at once, and again until one has told it the same.

## Tests

`a_member_leaves_a_revoked_gateway_soon_after_a_peer_has_shown_it_the_revocation` in `net`.

## Cost

A forged proof makes members visit each controller every few seconds, until the authority is replaced. No format changes. Version 18 has no such proof.

## What a tester of the fix found

One of three controllers was revoked while some members were down or cut off. Its members had left it within 7 s, but not by the new path, which was not reached.
