# T215: a follower that loses packets holds a volume's writes for 20 to 50 ms

Fixed. No answer was wrong.

## How it showed

[Longer sums](../long-sums.md) changed what the simulator's seeds do, and `a_bad_follower_does_not_slow_a_volume_whose_other_replicas_are_well` failed. It ran one seed.
Beside a follower that loses a tenth of its packets, a run's longest write took up to 47 ms. Beside a dead one it takes 10 to 17. The test allows three times that, and 5% fewer writes.
Of 30 seeds, 10 failed at version 20 and 10 at version 21. So the bug is older, and the seed had been lucky.

## Cause

By reading: a follower that is in the quorum holds new writes while it lacks credit. It leaves the quorum only once it has kept the target waiting for `QUEUED`, and four times as long as the others.
The target then looks again after half as long again, so it may notice late. A drive's hiccup can come on top.

## Options

| Option | Result |
| --- | --- |
| Look again after an eighth, in `Followers::hold_back` | 6 of the 30 seeds failed, and the longest wait was 40 ms. Not kept: it is no cure, and it moved one seed of `targets_leave_a_node_that_loses_packets_though_every_drive_is_slow` past its limit. That test's diagnosis comes after about 6 of its 7 s, and was too late in 1 of 16 seeds. |
| Hold no write for a follower that has lately had to retransmit | Not tried. |
| **[Let writes run ahead](../running-ahead.md) of a follower's hiccup** | All 30 seeds pass. |

## Tests

`a_follower_that_loses_packets_slows_small_writes_in_no_run`, over 30 seeds.
