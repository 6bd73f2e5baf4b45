# W73: with a lost catalog, `trust-disks` said that no volume waited

## How it showed

A tester started a controller on an empty catalog after a power cut that one node did not survive. `trust-disks` exited with 0 and named no volume, and all I/O stayed held. The guide said that it needs no catalog.

## Cause

A node's reports count only once the catalog has agreed with them, so the controller saw no doubt.

## Fix

If it sees none, and a connected node's reports don't count, the call gives the catalog's error, which asks for a rebuild. The guide says that a controller which starts needs its catalog.

## Tests

`a_controller_that_has_lost_its_catalog_does_not_say_that_nothing_waits` failed without the fix.

## Cost

None. The volumes still wait for the rebuild, and the tester's script, which asks that they go on without one, still fails.

## Review

A tester started a controller on an empty catalog beside two rebooted nodes, and asked for the doubts ten times a second. The first answer named none, as it does before any node has connected. From the second on they got 503. With the catalog kept, `trust-disks` still let the I/O go on.
