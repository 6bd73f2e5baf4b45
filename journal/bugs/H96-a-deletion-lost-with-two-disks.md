# H96: a rebuild lists a deleted volume, after both disks with its deletion are lost

This is open, and counts as a wrong answer.

## How it showed

The simulator's seed 5024534 ends with "v1007 is back: Stranded".

1. Nodes 0 and 2 commit the volume's deletion. Node 1 misses it.
2. Node 1 hears that node 2's replica is gone, and logs a change of members without it. That can't commit.
3. Node 2's disk goes back to before the deletion.
4. A trial rebuild of the catalog expels node 0. It finds only node 1's copy, which has no majority.

## Cause

A probe showed that only node 0 still had a tombstone, and that the same rebuild with node 0 leaves the volume out. So no disk that the rebuild asked had the deletion.

`judge_deletions` means to excuse that: a deletion can be lost with a disk that had it, and one more fault. But it looks for the harmed node among the copy's latest members, from which step 2 took node 2.

## Options

We had the judge also excuse a harmed node of the copy's placement, and undid that. A tester of the change showed that it could hide a deletion confirmed on too few disks.
No rebuild can know better from those disks, but another design could: with four nodes or more, a tombstone on a majority of them outlasts any two losses.

For the judge, it would be stricter to note which disks logged the deletion, and excuse only the loss of them all.

## Tests

`a_deletion_may_be_lost_with_both_disks_that_had_it` runs the seed, which a later change may re-roll.
