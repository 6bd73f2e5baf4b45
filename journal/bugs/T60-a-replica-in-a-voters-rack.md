# T60: a whole replica in a voter's rack has no vote

This bug is open. It was found while [T44](T44-a-returned-replica-never-votes.md) was being fixed.

## How it showed

In the simulator, one rack's replica is away and demoted. Meanwhile a second replica moves within its own rack, and the copy ends. The move's source then dies. The volume waits, though the new copy and the third replica are whole, and in two racks (B7).

## Cause

A vote for both the source and the destination would make their rack a quorum, which C2 forbids. So only one of them votes, and the loss of that one stops the volume.

## Options

| Option | Verdict |
| --- | --- |
| Give both a vote | A write could be acknowledged in one rack, and lost with it. |
| Give the vote to the destination | Its death then stops the volume instead. |
| Pass the vote on once the source is down | No quorum is left to commit that, and [to do it without one can lose a write](../demotion.md). |
| Count a quorum by racks | Safe in the model, and not built: see below. |

The model of [demotion](../demotion.md) was given racks, and a check of C2. With a plain vote for both, it acknowledged a write in one rack after six moves.
With quorums that must span two racks, it lost no write and kept C2. That was six exhaustive runs of 0.9 to 2.0 million states, with one election, three changes, and the old disk on each member in turn.

So a fix is possible, but it takes more than that rule. The quorums become the lone voter with either of the pair, and an expulsion, which the model lacks, then breaks in two ways:

- If the lone voter is lost, neither of the pair is in every quorum. So neither may pass its vote on alone.
- If the pair's rack is lost, two votes must pass on at once.

Today `node expel` ends both waits with no loss. With the rule alone, both would need a salvage, which is worse than this bug. The Raft library would also have to count elections by racks.

No write is lost. The volume goes on when the source returns, or at `node expel`.

## Tests

`spare_replicas::a_volume_with_two_voters_goes_on_with_the_replica_that_was_built_beside_one_that_dies` is expected to fail.

## A second look

Nothing more was tried. Each small change in the table gives up C2 or risks a write, and quorums by rack need new rules for elections and expulsions.
