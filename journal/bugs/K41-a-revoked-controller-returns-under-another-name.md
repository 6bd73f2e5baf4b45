# K41: a revoked controller gets back in under another name

## Status

Open. No fix has been tried.

## How it showed

The guides admitted it, and a reviewer saw that it breaks the promise that a revoked member is shut out for good. On real processes, the key that a revoked controller holds certifies a new host, which joins.
A known name is let in too, if its serial is higher, and is reported ([the roster](../roster.md)).

## Cause

Every controller has the authority's key, and a revocation bars only a name. The status warns until `baton cert replace-authority` has retired that key.

A fix must have members refuse keys that the roster does not list, so `baton cert issue` would need an operator's word.
Replacing the authority as part of the revocation would not do: the controller can read the new key in etcd until etcd's own has been changed.

## Tests

`a_revoked_controller_does_not_get_back_in_under_another_name`.
