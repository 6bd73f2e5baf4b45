# K42: a revoked controller plants an authority in a member

## Status

Fixed once version 22 is finalised, in each member that has heard of the revocation from a controller.

## Who found it

The guides admitted it of a thief, and a reviewer saw that the thief may be a revoked controller.

## How it showed

With [K41](K41-a-revoked-controller-returns-under-another-name.md) and a controller's address, it gave a member a successor of its own making. That member trusted it even once the real authority had been replaced.

## Cause

A member took any successor that its present authority had signed, from whoever answered at a controller's address with a controller's certificate.

## Fix

Only a gateway gives a member certificates or a roster, and [a gateway must have a listed key](../listed-keys.md).
A member that has missed the revocation still lists the revoked controller. Nothing in it can tell that one from a sound controller.

## What it cost

As K41. A member that knows none of today's controllers asks the nodes, and otherwise needs new credentials.

## Tests

`a_revoked_controller_at_a_controllers_address_plants_no_authority`, `members_that_have_outlived_their_controllers_get_back_in` and `new_credentials_let_members_meet_a_controller_that_nobody_lists`.
