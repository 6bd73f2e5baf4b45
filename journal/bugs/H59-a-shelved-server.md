# H59: a server that was given a volume while shelved could not be unshelved

## How it showed

A tester made Nova's calls against the real Cinder. At the unshelve the driver said "in use on another host", on every host.

## Cause

Nova completes such an attachment though it has no connector. The driver took a record for its own only if it was reserved, or named the host.

## Fix

A completed record with no host and no mount point counts as reserved. One from the older `os-attach` has no connector either, but always has a mount point, and still keeps other hosts out.

## Tests

`test_a_volume_that_was_given_to_a_shelved_server_is_connected_when_that_returns` failed without the fix. `test_a_vm_keeps_a_volume_that_was_attached_with_no_connector_on_record` guards the other kind. Both are in `make test-openstack`.

## Cost

None.

## Review

A tester ran the real Cinder: a server that was given a volume while shelved is unshelved. Cinder refuses an `os-attach` with an empty mount point or none, so no such record is taken for a shelved server's.
But Cinder may now borrow such a volume, as for a forced upload, and the connection is never given back. The server's other volume then can't be connected on any other host, in 3 of 3 (H64).
