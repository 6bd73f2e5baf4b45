# H20: after a rebuild on etcd, no VM could be moved to an idle host

## How it showed

etcd was emptied under running controllers, and the catalog rebuilt. A connected host with no export was not in it, and each migration there got 503.

The review that made the list found it.

## Cause

A host was admitted only as it joined, and its connection had not broken.

## Fix

A host's gateway admits it again if it has gone from the roster.

## Tests

`a_host_that_is_connected_and_idle_can_be_migrated_to…`.

## Cost

A timer each second for each connected host.

## Review

By reading. Nothing was found.
