# W52: status said that volumes had no majority when one node had only lost its peers

**Status:** replaced by [true reports](../true-reports.md), but for version 18.

## How it showed

A tester cut one node from the other two, and not from the controller. Writes were served throughout, while `status` and the alert called every volume of that node held.

## Cause

One replica's word that it knows of no target was enough.

## Fix

A volume that some target reports as degraded is left out, since only a working target does that. A report lists 64 volumes, and its others are taken to be alike.

## Tests

`a_volume_is_not_called_unavailable_for_one_replica_that_has_lost_its_peers`.

## Cost

None.

## Review

A tester reran the case, which passes, and then took away a real majority in six ways: two nodes killed, paused or cut off, with and without the target. Status called the volume unavailable each time, within 4 s.
