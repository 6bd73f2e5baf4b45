# H144: a failed hot plug of an unavailable volume pins a healthy VM

## How it showed

A tester of Cinder tried to attach a volume with two nodes down. The VM could then be neither migrated nor evacuated, though it never had that disk (D29, O12).

## Cause

The disk stays in the attachment as leaving until its log has fenced the host, which needs a majority. Every later call first settles all leaving disks.

## Fix

None yet. A leaving disk should move out of the attachment, into work of its own.

## Tests

`test_a_server_is_detached_though_a_hot_plug_of_an_unavailable_volume_has_failed`, which is expected to fail.
