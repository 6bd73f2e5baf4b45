# L44: a node's partial list of its volumes got its last copy written off

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester found it, in a mend of [H17](H17-a-restart-needed-a-controller.md). A node that had missed a rebuild started with empty folders in its drives' places. That undid L39's fix.

## Cause

Empty drives passed for destroyed ones, so the node listed no volumes. And a bind mount passed for the same mount, whatever it showed.

## Fix

That mend is undone: after a rebuild that the node has missed, only a list from whole logs counts. [H27's](H27-a-power-cut-that-kills-a-drive.md) rule still takes a partial one, since it needs both other voters.
The node now remembers which folder of its file system each mount shows, as well as where it is.

## Tests

`a_last_copy_is_not_written_off_on_a_node_that_missed_a_rebuild_and_has_no_drive_mounted`, and `a_bind_mount_of_a_folder_on_which_nothing_is_mounted_is_another_mount`.

## Cost

What was left of H17 is open again. A new field in the request.

## Review

A tester ran the first script again in its three forms: empty folders, bind mounts and real mounts. The node waited each time, and the salvage got the data. H27's cases still held: a drive that was not mounted made the volume wait, a new empty file system was written off at once, and 17 power cuts with empty or old drives healed with no operator. Nothing was found.
