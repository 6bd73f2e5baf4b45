# H32: A drive that held its reads made a volume wait, if a second node had any fault

## How it showed

The simulator found it, once it judged P4's 10 s while faults last: in 19 of 5,000 runs. One drive took 15 s for each read, and still took writes.

- On the target, with one follower away or as slow, reads waited for that drive, though the other follower could answer them.
- On a follower, it kept a target whose drive had hung from being replaced.

## Cause

A sick target is replaced only if a majority does far better without it. And a shard is sick only if it is far slower than its median peer, which the slow reader may be.

## Fix

A read that the drive has held for a second is also asked of the members that are far quicker, as in [H9](H9-targets-that-spoil-reads.md). While the drive still has such a read, later ones go to those members first.

A target whose log has been stuck for 3 s counts as lost if a majority flushes four times as quickly, whatever the verdicts.

Handing over was considered for the first. With three such drives, each move would begin the reads again, and none might ever end.

## Tests

- `reads_are_answered_though_the_targets_drive_holds_them_and_one_follower_is_no_better`
- `a_target_leaves_a_hung_drive_though_a_followers_drive_holds_its_reads`
- `a_thousand_seeds_keep_the_ten_seconds_while_faults_last`

## Cost

A target that is far slower than its followers passes them its overdue reads, up to 4 MiB of each volume at a time.
A store must read to make room in its log, so such a drive stops taking writes in the end. A majority that needs it then waits.

## Review

A tester held the reads of the target's drive for good, on real nodes: alone, with a follower dead, with a follower's reads held or failing too, and with flushes of 0.3 s everywhere. With up to 64 reads in flight, of up to 1 MiB, none waited more than 2.4 s and all were right. With a follower dead, the old binary gave no answer in 25 s. A new clone and a reverted volume were served too. The rule for a stuck log was only read. No break.
