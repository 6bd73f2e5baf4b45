# H70: a server that was unshelved during an upload could not migrate

## How it showed

A tester of [H64's fix](H64-a-loan-of-a-shelved-servers-volume.md), which had caused it, unshelved a server while one of its volumes was being uploaded. That volume was attached apart from the VM.

## Cause

During an upload, that fix took any connection for Cinder's own.

## Fix

That half of it is undone. The other half is enough for H64.

## Tests

`test_a_server_that_returns_during_an_upload_has_that_volume_in_its_own_attachment` failed without the fix.

## Cost

None.

## Review

A tester reran the case with real Cinder. The disks stay in one attachment, and the VM migrates. An upload on another host still loses its export at the unshelve, as it did before.
