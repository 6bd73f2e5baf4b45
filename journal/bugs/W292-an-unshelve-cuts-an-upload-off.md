# W292: an unshelve took an upload's export away

## How it showed

The tester of [H70](H70-an-unshelve-during-an-upload.md) saw it, with an upload on another host than the server's (A9, D29).

## Cause

Cinder keeps no record of its own use of a volume, so the driver took that connection for a leftover. It did so for any of the VM's volumes.

## Fix

A connection that is made while its volume is `uploading` or `backing-up` has that state in its name. It is no leftover while the state lasts, and a connection on another host that it stands in the way of is refused.

## Tests

`test_an_upload_keeps_its_export_though_its_shelved_server_returns_on_another_host`

## Cost

Such an unshelve fails, and must be repeated after the upload.

## What a tester of the fix found

It was only read. An upload on the very host that the server returns to would still lose its connection. That is [W347](W347-an-unshelve-on-an-uploads-host.md).
