# H64: once Cinder had borrowed a shelved server's volume, the server could not return

## How it showed

A tester of [H59's fix](H59-a-shelved-server.md), which had caused it, lent such a volume as for an upload. Its connection stayed, and the server's other volume was refused on every other host.

## Cause

The shelved record names no host, so the loan was made in the VM's name, and the record then stood for that connection.

## Fix

A shelved record stands for no connection when another of the VM's volumes is connected.

## Tests

`test_a_shelved_server_returns_though_cinder_has_borrowed_one_of_its_volumes` failed without the fix.

## Cost

None. The loan's connection stays until the volume or its server is next connected.

## Review

A tester reran the first script with real Cinder, and the server is unshelved. With the status "uploading" and the loan returned first, it is unshelved and a migration begins. But an unshelve during the upload attaches that disk apart from the VM, which then can't migrate (H70). The driver from before the fix did not. The upload was stood in for by its status and its driver calls.
