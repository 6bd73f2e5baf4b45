# W271: a read gets EIO though its drive reads the block again later

This bug is fixed for a drive. For one sector it is [a limit](../../docs/LIMITS.md#disks). It is what [W270](W270-eio-in-a-long-outage-of-drives.md) left, and the author of that fix found it. No data is lost.

## How it showed

In the simulator, all three drives failed their reads for 50 s, and went on taking writes. A read got EIO after 30 s.

The same happened if a whole drive was out, and the target couldn't see that. The drive was one of several on a follower that had the only copy, or it held the snapshot that a clone fills from, or a remnant.
The simulator showed each of those cases. They are fixed from version 20 on.

## Cause

A drive that works, and fails to read a block, may have lost it for good. C5 and B8 then ask for a refusal. Or it may recover, and the same promises ask for a wait.
Its answers are the same until it does, so any limit is wrong for one of the two.

## Options

| Option | Verdict |
| --- | --- |
| Wait while the drive fails as a whole | Done, as far as the target sees it (W270). |
| Always wait | A read of a sector that is lost for good would never end. |
| Say in heartbeats that a drive has lapsed | Not built. It would hold the read of any bad sector, even if that node has lost nothing of the extent. |
| Say so in the answer to a fetch | Done. |
| After a failed read, read the drive's label | Done. It tells a drive that fails every read from one dead sector. |
| Count a drive as out while its latest reads have all failed | Not built. An idle node reads little but the dead sector, which would then pass for the drive. |

## Fix

A source that fails to read a block, while one of its drives has lapsed or its log is stuck, sets `Patch::is_drive_out`. The asker's verdict is then `DriveOut`, which holders of a snapshot pass on to its clones.
Repairs, fills and reports treat that as `Unreadable`. Only reads differ: they wait until the drive returns or is written off. So do the reads of a remnant.

A drive that fails a read, or gives other bytes each time, [has its label read](../../crates/store/src/probe/labels.rs). It is out once eight reads in a row, of both copies, have failed. It stays so until half a second after one succeeds.
Reads then wait as above. It is also unusable, as a drive that hangs is: new data goes elsewhere, and after 10 s a node with another drive asks to write it off. That is the way on if it never returns.

## Cost

Version 20 has one more byte in each answer. Such a read waits for an operator if the drive never returns.
A clone asks its source again many times a second while the read waits, as it already did for the first 30 s.

## Tests

The six tests in `drive_outages.rs` fail without the fix. None of the cases was run on real processes.
`a_read_waits_for_drives_that_take_writes_and_fail_reads_for_long` failed until labels were read. Two more scenarios have two drives on each node, and `a_drive_counts_as_out_while_it_fails_every_read_and_not_for_a_bad_sector` tries the store alone.

## What a tester of the fix found

Reads waited 42 s for a follower's failed or hung drive. They ended at its return, a write-off or an overwrite. Clones, remnants and mixed releases were not tried.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.

## What a reader of the argument found

It holds for one sector, but not for its own test, in which the drive fails every read. The store probed a drive only by writing. See [the attacks](../attacks-on-limits.md).

## What a tester found

On real processes, drives failed every read for 42 s, or gave other bytes each time. Reads waited, and were then right: with the fault on all three nodes, on the only good copy, and on a clone's source. A drive that read as zeros gave EIO at once, which was W601.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `a_read_waits_for_sectors_that_read_right_again_later` is expected to fail.
