# L46: an import on another cluster's hypervisor overwrote a running VM's disk

## How it showed

A tester restored a backup to a new cluster, but ran the command on the first cluster's host of the same name. It wrote the backup over a running VM's disk there, and exited with 0.

## Cause

The command only checked that the export's socket exists. Every cluster counts its generations from 1, and the socket was named for that alone.

## Fix

A socket's name has 32 bits of its cluster's id too. So the path leads nowhere on another cluster's host, for exports, backups and hypervisors alike.

## Tests

`an_export_of_one_cluster_never_has_the_socket_of_another_clusters`.

## Cost

Sockets are called `g7.1a2b3c4d.sock`, and their folder's path may be 9 bytes shorter before it needs a link. A copy of a whole cluster, with its keys, still has the same names.

## Review

A tester reran the first case: the import exits with 2, and the other cluster's disk is unchanged. They found nothing outside the tests that reads a socket's name.
