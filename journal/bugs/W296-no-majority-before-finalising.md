# W296: at version 18, `status` says that a healthy volume has no majority

## How it showed

It is what remains of [W90](../true-reports.md). A replica that is cut off, or left over from a move, reports that it knows of no target (O10).

## Cause

A report of version 18 only counts the volumes that it serves, so nothing outweighs that word.

## Fix

Each controller looks for the target of each such volume, twice a second and before each `status`. One that answers outweighs the replica, in the metric too.
The metric may be wrong for the second before that. Each round asks about at most 256 more volumes.

## Tests

`a_leftover_replica_makes_no_volume_unavailable_in_version_18_either`.
On real processes, a volume with two dead nodes is still reported. A node that returned after a move did not show the bug, in 0.2.0 either.

## Cost

At version 18, `status` takes up to a second longer while a volume has no majority. Later versions ask nothing.

## What a tester of the fix found

A replica that was cut off made volumes degraded, and never unavailable. A real loss of the majority was reported within about 3 s. A replica left over from a move was not tried.
