# H101: `trust-disks` said yes, and the volume still waited

The simulator's seed 6039889 showed it in 0.2.0 (N7).

## How it showed

A move's source had lost its vote, and was still the target. Two voters rebooted, and the third lost power. The operator's word did not end the wait.

## Cause

At the word, each rebooted voter set out to catch up with the target's log. But the word also moves the epoch on, which deposes the target. One with no vote is never elected again, so nobody could get the entries that it alone had logged.
A recovery point falls when later answers allow that, but only once every voter has answered, and one was away.

## Fix

After the word, each new answer may lower the recovery point. That still covers the voters' logs and all that any replica has applied, and so every write that the target acknowledged.

## Tests

`spare_replicas::an_operators_word_ends_the_wait_though_it_deposes_a_target_that_has_no_vote`. The seed passes too.

## Cost

None.

## What a tester of the fix found

No flaw was seen. The deposed target was not reproduced on real processes.
