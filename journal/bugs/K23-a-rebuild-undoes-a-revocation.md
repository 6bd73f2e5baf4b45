# K23: a rebuild that expels a node beside an old disk undoes a revocation

## Status

Fixed: such a rebuild is refused. [K30](K30-a-replaced-catalog-and-an-old-disk.md) is left.

## How it showed

The review of 0.2.0 found it by reading. On real processes, a host is revoked while n3 is down. n1's disk goes back, n2 dies, and the catalog is lost.
`baton catalog rebuild --expel n2` succeeds without `--accept-data-loss`, and the host is no longer revoked. Joins are in the same roster, and were not tried.

## Cause

A change is confirmed once a majority has saved it. An old disk and an expulsion can be all of that majority, and no node that is left can tell.

## Fix

The change can't be recovered from those nodes, so the rebuild [refuses, and says why](../witnesses-that-go-back.md).

A node notes its roster's number in its `runtime` folder. It is *sure* of its roster while that note is there and its disk bears it, or once it has accepted a roster from a controller.
An expulsion needs `--accept-data-loss` if the nodes with no roster to show, and one that is not sure, are a majority. Schedules and standbys are on a majority too, so the refusal names them.

With no expulsion, the same loss needs an emptied disk beside an old one. Nothing could be brought back then, so that rebuild goes on, and its report says what to check.

## Tests

`a_revocation_outlasts_an_old_disk_since…`, with and without a reboot. Every seed of the simulator now also combines an old disk with expulsions, and catches the planted `old-roster-is-trusted`.

## Cost

On three nodes, `--expel` needs the flag if another node has rebooted since it last met a controller. Until the cluster is at version 20, nodes can't be asked, so it always does.
On more nodes nothing changes, since two lost disks needed the flag already. One new command, and one small file in `runtime`.

## What a tester of the fix found

`--expel` on three nodes is refused just when the guide says. K31 got past it.
