# W18: Cinder's own use of an attached volume took it from the running VM

## How it showed

Cinder connected to an attached volume on the VM's own host, as for a forced upload. When it disconnected, the VM lost the volume.

The review that made the list found it.

## Cause

Cinder's own use has no record. The driver took the one record for that host, the VM's, for the caller's.

## Fix

A host is disconnected only if the whole connector is that of its one record, or if it has no record and none is being made. Nova's connectors name a mount point, and Cinder's own don't.

## Tests

`test_a_vm_keeps_a_volume_that_cinder_has_borrowed_on_the_same_host`

## Cost

A forced detach with a hand-made connector leaves the connection until the volume's next call. One with no connector closes it at once.

## Review

By reading only. Cinder's own connector differs from the VM's record, so the VM's connection stays, as it does while a record is reserved. It rests on Nova sending the very connector that was recorded, and errs towards keeping the connection. Nothing was found.
