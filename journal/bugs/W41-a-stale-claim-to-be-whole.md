# W41: an answer that had waited for a write-off still called its copy whole

## How it showed

The simulator's seed 920001674 found it. A follower's drive hung under the last patches of a repair, and was written off 15 s later. The follower then told its target that it was whole, though those blocks were gone.

## Cause

An answer is made before its flush, and sent after it.

## Fix

When it is sent, it claims no more than the replica does then.

## Tests

That seed, before other changes gave it another course. We tried 61 scenarios of 16 runs each, in which a drive hangs or fails at the end of a repair, and all passed without it.
In the two that we traced, the store wrote the blocks elsewhere after 5 s, so the answer left before any write-off.

`an_answer_that_has_waited_for_its_flush_does_not_call_a_copy_whole…` takes another way to the same state: the follower finds a rotten block while its drive is slow to write. It fails without the fix.

## Cost

None.

## Review

A tester read the change: damage is taken in before held answers are sent, and a retraction only claims less. On real processes a follower's drive hung during its catch-up and was written off, five times. Each time it became healthy, and the data was right with the target killed. Those runs can't see the brief false claim itself. Nothing was found.
