# T46: a reboot waits though the other node has been away for over 30 s

## How it showed

The review of 0.2.0 found it by reading. In the simulator, one shard has 800 targets, and a node reboots 2 s after their demotions were due. Some volumes then waited for the absent node.

## Cause

A shard's demotions begin when the 30 s are over, and take turns. Those were 4 ms apart, and later 2, so 12,000 took 48 or 24 s.

## Fix

Turns are 0.1 ms apart, so 12,000 begin within 1.2 s. Promotions have the same pace.

On real processes, one of three nodes was killed under 12,000 volumes, which left about 6,000 targets on each survivor's one shard. Each row is one run of a debug build on a busy machine, at 1,000 IOPS.

| Turns | From the first demotion to the last | The run's longest stall |
| --- | --- | --- |
| 2 ms apart | 12 s | 63 ms |
| 0.1 ms apart | 0.97 s | 321 ms |

To begin before the 30 s are over was rejected. A node that returned in time would have lost votes, and its volumes would then wait for it to catch up if another failed.

## Tests

`hundreds_of_volumes_go_on_after_a_reboot_beside_a_long_absent_node` failed before the fix. With 12,000 volumes it had not ended after six minutes, so it keeps its 800.
`the_changes_for_a_whole_rack_are_spread…` has 12,000, and now allows them 2 s in place of 28.

## Cost

Requests are slower for about a second, as the table shows. No format has changed.
