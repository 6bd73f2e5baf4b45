# L220: a restored `runtime` folder clears an old disk

## Status

Fixed. [L401](L401-a-node-restored-in-place.md) has since closed the two copies that this left.

## How it showed

The guides admitted it, and a reviewer saw that it could be fixed. A node's disk and its `runtime` are restored together, with no reboot.
The node takes that for a restart, so beside a replica that lags it could serve old data. Only unit tests have shown that the copy is believed.

## Cause

A node's bookmarks named only the machine's boot. A controller's already named its own file.

## Fix

Each shard's bookmark, and the roster's, names its file by inode and time of birth. A copy is void, and the node starts as after a reboot.
A shard replaces its file at each start, so a copy from an earlier run is void even if it is written over the file.

Two copies still pass. One was taken during the node's last run, and is written over the same file, which is then as after a crash.
The other is of a file that an earlier release made, which has no seal, and must be believed so that an upgrade is no reboot.

## Tests

`a_restored_bookmark_is_void`, `a_bookmark_outlasts_an_upgrade_restarts_and_a_rollback`, and the end of `a_roster_is_sure_through_a_restart…`.

## Cost

Seven more bytes, which earlier releases overlook. A restart, an upgrade and a rollback cost no wait.

## What a tester of the fix found

Twelve quick kills, an upgrade and a rollback all passed as restarts, with no controller. A restored folder was not tried.
