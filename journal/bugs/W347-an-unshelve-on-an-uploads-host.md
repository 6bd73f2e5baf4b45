# W347: an upload lost its export to a server that returned on the same host

## How it showed

A tester of W292's fix found it by reading. With real Cinder, the export outlasted the unshelve itself. It went when the server next let go of the volume (A9, D29).

## Cause

Only the volume's state shows that Cinder is reading it, and the unshelve overwrites that state. From then on the upload's connection looked like a leftover.

## Fix

The unshelve is refused during the upload, as it is on another host. The driver tells it from a new upload by the mount point that Nova puts in the connector. A new upload must pass, or a dead one's connection would block all later ones.

A client other than Nova that completes a shelved server's attachment with no mount point is not refused.

## Tests

`test_an_upload_keeps_its_export_though_its_shelved_server_returns_on_the_same_host` failed without the fix.

## Cost

Such an unshelve must be repeated after the upload.

## What a tester of the fix found

It was only read. An unshelve before the upload has connected sees no loan, and passes.
