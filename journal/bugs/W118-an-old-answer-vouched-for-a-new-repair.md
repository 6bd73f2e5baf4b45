# W118: an answer that had waited for its flush vouched for a later repair

## How it showed

The simulator's seed 5004580 found it: a follower said that it was whole, while its disk had a gap.

1. Its drive was stuck, so its answers waited for their flush. They rightly called it whole.
2. The drive was written off, and a page of the map went with it.
3. A patch closed that gap, in memory.
4. 24 µs later a flush ended, at position 384, and the old answers left. The patch was flushed only at 387.

## Cause

Since [W41](W41-a-stale-claim-to-be-whole.md), an answer claims no more than the replica does when it is sent.
But a replica calls itself whole before that is flushed, and relies on its *new* answers to wait. Version 0.1.0 has the same code.

## What was at stake

The claim came one flush early. On that word a target may retire a spare copy, though only if the two other voters are whole too.
A power cut before that flush would leave the follower with a gap that it knows of, and repairs. To lose data, the other copies would have to be lost first.

## Fix

A replica notes where its store's log ended when it last became repaired, and whole. An answer that leaves before that is flushed doesn't make the claim.
The answer that the repair itself causes follows with the next flush. No format or message changes.

We could instead strike the claims from all waiting answers when damage is found. That needs a pass over the shard's queue for each volume on a lost drive.

## Tests

That seed, and `an_answer_that_has_waited_for_its_flush_does_not_vouch_for_a_later_repair`. Both fail without the fix.
The scenario's write is one block: behind one of eight, the patch did not come in time.

## Cost

16 bytes for each replica, and two comparisons for each answer that has waited. It was not timed.
