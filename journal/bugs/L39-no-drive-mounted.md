# L39: a last copy was written off on a node that started with none of its drives mounted

## How it showed

A reviewer of L11's mend found it. A node that had missed a rebuild of the catalog held a volume's only copy, and started with empty folders in its drives' places. Its write-off was approved unasked.

## Cause

A shard that seemed never to have run counted as having read its whole log, and so as holding nothing.

## Fix

Such a shard can't say what it holds, and so its node waits.

## Test

`a_last_copy_is_not_written_off_on_a_node_that_missed_a_rebuild_and_has_no_drive_mounted`

## Cost

That node needs its drives, or an operator's word.

## Review

A tester found that H27's fix, which landed just before, had undone this one: that is L44. With the steps of this bug's test, the last copy was written off unasked, and its drives were refused when they returned. With real mounts of another file system the node waited, and the copy could be salvaged.
