# L17: a node gave up its own copy unasked

## How it showed

Each of these cost one node's copy, or its last commit, with no write-off or with one that nothing called for.

1. One garbled read at a start made the last commit pass for a torn one.
2. A blank drive took the number of one that had failed its first flush. When that returned, the live one was relabelled.
3. Seed 31064332: two emptied drives had been labelled by a start that waited. With the roster lost and the third away, the node began empty.
4. `drive add` took a folder inside another drive. The outer then held a stranger's file, could not be opened, and was written off.
5. Seed 31007157: a power cut just after a write-off would have emptied a shard whose checkpoint was on that drive.

The review that made the list found it.

## Cause

1. A start read everything once.
2. A new number came from the drives that had joined, and not from all labels that had been read. Of two drives with one number, the second was always emptied.
3. The guard against a fresh start looked for labels, and not for stores. It also overlooked a drive that gave its label and then failed.
4. Nothing compared the paths, and any stray file in a drive's folder cost the drive.

## Fix

1. A start reads everything twice, and a third time to decide if the two differ (`read_now`).
2. A new drive's count of joins is above every label that was read. A drive is relabelled only if a later one has its number and the roster doesn't list it. Otherwise it is left out, untouched.
3. A node refuses to start if a drive that may hold a store is left out, and none of the others holds one.
4. Nested drives are refused, and stray files matter only in a folder that holds no drive yet.
5. This is harmless, and the simulator's judge was wrong. The write-off is approved for all of the node's replicas. A start in that moment finds the checkpoint
   missing, overwrites nothing, and asks again. Nor can the moment be avoided: a drive can die just before the power fails. The judge now counts
   a written-off drive until the shard has had time for a checkpoint, and only where a start would ask.

## Tests

`own_copies::*` in the store's tests, of which all but the one for 5 failed before. `a_folder_inside_another_drive_is_refused`.

## Cost

A start reads its logs and checkpoints twice. A node whose only drive with a store can't be opened now refuses to start, as it did beside blank drives,
where it used to ask for a write-off if the others had labels.

## Review

A sibling of 1 was tried: one read that *fails*, at each block and in each turn. A start may then fail, but the next finds everything. That is now `one_failed_read_at_a_start…`.
2 to 5 by reading, and their tests were rerun. Only `drive add` refuses nested drives, and a config can still list them, but the outer is no longer lost by it. Nothing else was found.
