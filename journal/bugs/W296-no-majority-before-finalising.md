# W296: at version 18, `status` says that a healthy volume has no majority

## How it showed

**Open.** It is what remains of [W90](../true-reports.md). A replica that is cut off, or left over from a move, reports that it knows of no target (O10).

## Cause

A report of version 18 only counts the volumes that it serves, so nothing outweighs that word.

## Fix

Finalising ends it. The format of version 18 can't change. `status` could ask each such volume's target, which was not built, and would not mend the metric.

## Tests

`a_leftover_replica_makes_no_volume_unavailable_in_version_18_either`, which is expected to fail.
