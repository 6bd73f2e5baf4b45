# H65: `trust-disks` did not end the wait for a node whose drive died after its answer

## How it showed

The simulator's seed 1700018684 found it. Two replicas were in doubt after a reboot. The third had the longest log and said so to one of them, and then its log's drive died. The volume had no target, and the write-off waited for one.
That wait is [expected](bug-H27-a-power-cut-that-kills-a-drive.md#what-is-left). But it went on after the operator's word.

## Cause

The replica that had the answer backed no shorter log. Only the answers of nodes that were out of touch could be waived, and this one ran, though it could not flush a vote.

## Fix

A peer that has flushed nothing for 3 s counts as away here too. The replica reports that it waits, and the operator's word sets that peer's answer aside. Without that word no replica acts differently.

## Test

That seed, which fails without the fix. There is no staged scenario, so a change that re-rolls the seeds will leave this untested.

## Cost

`baton status` may name `trust-disks` beside a peer whose flushes merely take over 3 s. The command risks what it always has.

## Review

Not yet reviewed.
