# W160: a closed connection kept an evacuated VM waiting for its dead host

## How it showed

A tester of Cinder evacuated a VM that still had a closed connection from an earlier move. The new host's connection got 200, but its writes were held without end, and the old host could still write (O12, A4).

## Cause

The closed connection kept the volume attached. So the new one began a held migration, from a host that had no connection left whose end could finish it.

## Fix

From a host with no open connection the disks move first, with no hold, and the connection is made afterwards. That was already the order for a new disk.

We did not detach a volume with its last open connection. That would forget the closed ones, whose repeats must get 409. So the old host is fenced by the next connection, or by the end of the closed one.

## Tests

`a_closed_connection_does_not_keep_an_evacuated_vms_disks_on_the_old_host`.

## Cost

None.

## What a tester of the fix found

A frozen new host gave H182.
