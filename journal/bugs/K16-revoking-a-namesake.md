# K16: revoking one name shut out another member with the same id

## How it showed

A reviewer revoked a name that was chosen to have h1's id, and h1 was shut out for good.

## Cause

The fix of [K6](K6-returning-node-and-revoked-members.md) shuts members out by id, and `revoke` did not look for a namesake.

## Fix

A revocation is refused if the name is no member's, and has the id of another. A member can always be revoked.

## Tests

`revoking_a_name_does_not_shut_out_another_host_with_the_same_id`.

## Cost

A certificate that was issued by hand under such a name can be ended only by replacing the authority.

## Review

A reviewer found [K18](K18-a-namesake-after-a-rebuild.md).
