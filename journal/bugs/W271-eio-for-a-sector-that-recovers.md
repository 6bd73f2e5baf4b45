# W271: a read gets EIO though its drive reads the block again later

This bug is open. It is what [W270](W270-eio-in-a-long-outage-of-drives.md) left. No data is lost.

## How it showed

In the simulator, all three drives failed their reads for 50 s, and went on taking writes. A read got EIO after 30 s.

By reading, the same happens if a whole drive is out, and the target can't see that. The drive is then one of several on a follower that has the only copy, or it holds the snapshot that a clone fills from, or a remnant.

## Cause

A drive that works, and fails to read a block, may have lost it for good. C5 and B8 then ask for a refusal. Or it may recover, and the same promises ask for a wait.
Its answers are the same until it does, so any limit is wrong for one of the two.

## Options

| Option | Verdict |
| --- | --- |
| Wait while the drive fails as a whole | Done, as far as the target sees it (W270). |
| Always wait | A read of a sector that is lost for good would never end. |
| Say in heartbeats and in answers that a drive has lapsed | It would mend the cases that were found by reading. It needs new fields, and was not built. |

## Tests

`a_read_waits_for_drives_that_take_writes_and_fail_reads_for_long`.
