# K23: a rebuild that expels a node beside an old disk undoes a revocation

## Status

Open. No fix has been tried.

## How it showed

The review of 0.2.0 found it by reading. On real processes, a host is revoked while n3 is down. n1's disk goes back, n2 dies, and the catalog is lost.
`baton catalog rebuild --expel n2` succeeds without `--accept-data-loss`, and the host is no longer revoked. Joins are in the same roster, and were not tried.

## Cause

A change is confirmed once a majority has saved it. An old disk and an expulsion can be all of that majority, and no node that is left can tell.

## Fix

Untried. The change can't be recovered, but its loss need not be silent. A rebuild could ask for `--accept-data-loss`
if the nodes that it expels, and those that have rebooted since they last met a controller, are a majority.

## Tests

`a_revocation_outlasts_an_old_disk_and_a_rebuild_that_expels_a_node`. Without the old disk it passes.
