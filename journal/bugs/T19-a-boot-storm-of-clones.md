# T19: short reads of new clones waited for whole extents

## How it showed

A tester gave 50 new clones of one image 32 random reads of 4 KiB each, on drives of 50 MB/s, with no fault. They waited 15.7 s. The same reads of the image took 0.4 s.

## Cause

Each read borrowed its whole MiB, and all from the image's three shards.

## Fix

A read of up to 512 KiB asks the origin for its own blocks alone (`shard/peek.rs`). The target reads through them as a full node does, and stores nothing. The extent is filled at once too only while the shard awaits fewer than two others, or if no lender gives those blocks.

## Tests

`short_reads_of_a_new_clone_do_not_wait_for_their_whole_extents`. For that the simulator's judges now take volumes of over three extents.

## Cost

Two new messages in version 18. A short read's blocks may be fetched twice. In a storm the extents that are read fill later, so more reads go to the source.

## Review

A tester read the new path, and found no way to wrong data or a hang. They compared 49,000 short reads of filling clones, clones of those, reverted volumes and their snapshots with a model, amid writes and zeroing, over 73 clones, 66 reverts and 31 kills, pauses and cuts. All were right, and none waited over 0.6 s. A run on nearly full nodes with rotting blocks passed too.
The first case now waits 0.3 s. Storms of up to 210 MB, in reads of 8 to 128 KiB, waited at most 6.5 s. One of 420 MB waited 19 s, while the lenders' drives moved over four times what was asked; but the same reads of the image itself waited 18 s.
