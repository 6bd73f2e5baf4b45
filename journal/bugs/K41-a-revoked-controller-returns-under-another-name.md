# K41: a revoked controller gets back in under another name

## Status

Fixed, once version 22 is finalised.

## Who found it

The guides admitted it, and a reviewer saw that it breaks the promise that a revoked member is shut out for good.

## How it showed

On real processes, the key that a revoked controller holds certified a new host, which joined. A known name was let in too, if its serial was higher.

## Cause

Every controller has the authority's key, and a revocation barred only a name.

## Fix

While a revoked controller may have the key of an accepted authority, [members admit only the keys that the roster lists](../listed-keys.md).

The tokens and etcd's key are other secrets, which no certificate check can take back. Until they are changed, whoever has them can invite a member.

## What it cost

Nothing while no controller is revoked. From then until the authority is replaced, a new key needs `baton invite`, and hosts get the whole roster at each change.
A controller that is revoked during a replacement now counts as having the new key too, so that takes one more replacement.

## Tests

`a_revoked_controller_does_not_get_back_in_under_another_name`, and those in `hostile/revoked_controllers.rs`. Four of those show that sound members stay in, or get back in.
