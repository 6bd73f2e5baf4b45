# H182: a connection that failed on a frozen host kept its VM off every host

## How it showed

A tester of migrations connected a VM that had only a closed connection, on a host that had just frozen. Healthy hosts then got 503 for over a minute (O12, D29). W160's fix caused it, and no release had it.

## Cause

The disks move before such a connection is recorded, so its deletion aborted nothing. The next connection tried to finish that move, which needs the frozen host.

## Fix

A connection on another host aborts a migration that has no open connection at either end, and whose destination is not ready.

## Tests

`a_connection_that_fails_on_one_host_does_not_keep_its_vm_off_another`.

## Cost

None.
