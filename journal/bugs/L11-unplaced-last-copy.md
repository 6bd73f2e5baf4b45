# L11: the leader wrote off the only copy of a salvaged volume

## How it showed

A volume was salvaged from a leftover, on a node where it was not placed. That node restarted with a drive late, and the leader approved the write-off at once. The same befell such a leftover before the salvage.

The review that made the list found it.

## Cause

A write-off weighed only the volumes that were placed on the node, or moving from it. The catalog had no record of any other copy.

## Fix

A `Left` row records each copy that may be on a node outside its volume's placement. It is written when a move ends, when a salvage is ordered there, and by a rebuild.
It goes only once each of the node's shards has said that it holds no copy. A write-off needs each such volume whole elsewhere, like any other.

## Tests

`a_salvaged_volumes_only_copy_is_not_written_off…` and `a_leftover_that_is_its_volumes_last_copy_is_not_written_off`.

## Cost

A new table, and one more commit for each move. The rows of a node that never returns stay. A write-off waits for a volume that has left the node, if that is whole nowhere else.

## Review

A reviewer found that the rebuild of a lost catalog wrote no `Left` row for a node that was away. Its last copy was written off unasked, if it had been up since, or had been removed before.
Both are mended: a removed node is awaited like any other (see L12), and a node that is heard gets its rows before it is struck off. So a removed node that missed a rebuild, and returns without a drive, may need an operator's word.
The two `a_last_copy_is_not_written_off_on_a_node_that…` failed before. By reading, moves and salvages leave no gap between the tables. A removal still does not ask a node that is down, as the guide says.

A later reviewer found [L39](L39-no-drive-mounted.md).
