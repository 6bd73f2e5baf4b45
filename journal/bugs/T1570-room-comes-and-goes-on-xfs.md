# T1570: a filling store on XFS says now and then that it has room again

## Status

Open, and not traced. It may be the fault of the test.

## Who found it

The store's tests of room, once they ran on XFS: in two runs of ten, on a busy machine.

## How it showed

A store of 32 MiB took only writes, and went from `Low` back to `Ample`, where `Scarce` should come next.

## Cause

Unknown. The store's capacity follows what the file system calls free, and XFS holds some of that back for a moment around each change.

## Fix

None was tried.

## Tests

`so_does_one_on_xfs` has the checks of its twin in memory, and may fail.
