# L1190: a revocation counted on a node that waited to write off a dead drive

## Status

Fixed. The rule of [L1270](L1270-a-revocation-just-after-a-write-off.md) has replaced this fix.

## Who found it

An independent tester, trying to break the fix of L912. Release 0.4.0 has it too.

## How it showed

One node started with a blank drive in place of a dead one, and asked for its write-off. A second node of the volume was revoked with no flag. The volume stopped until it was salvaged.

## Cause

The judge took a voter that is down for one that will return, if the roster still lists its disk. A node that lacks part of a log keeps its disk on the roster until it has started, and then has no vote.

## Fix

When a node is given up, the judge counts no vote of a node whose waiting write-off may cost it its votes.
The tester proposed that no voter should count while it is down, which would cure H1191 too. That would refuse revocations in any double fault, so it needs more trials than we had time for.

## What it cost

Such a revocation is refused until the drive is back, or the write-off and the rebuild have ended.

## Tests

`a_revocation_does_not_count_on_the_vote_of_a_node_that_waits_for_a_write_off`.
