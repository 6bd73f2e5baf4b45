# T46: a reboot waits though the other node has been away for over 30 s

## Status

Open. The wait for a demotion has been halved.

## How it showed

The review of 0.2.0 found it by reading. In the simulator, one shard has 800 targets, and a node reboots 2 s after their demotions were due. Some volumes then wait for the absent node. With eight targets, none does.

## Cause

A shard's demotions begin when the 30 s are over, and take turns. Those were 4 ms apart, so 12,000 took 48 s. The test of that had been cut to 5,000.

## Fix

Turns are 2 ms apart again, so 12,000 take 24 s. That doubles the rate of small commits meanwhile. Its cost in latency was not measured:
[the one bad run at this pace](../demotion.md#what-went-wrong) also told every host of each change, which is no longer done.

Untried: end the last turn at 30 s, by beginning sooner, or demote all of a shard's volumes in batches.

## Tests

`the_changes_for_a_whole_rack_are_spread…` is as it first was, with 12,000. `hundreds_of_volumes_go_on_after_a_reboot…` shows what is left.
