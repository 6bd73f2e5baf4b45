# H96: a rebuild lists a deleted volume, after both disks with its deletion are lost

It was an error of the simulator's judge, and not of Baton.

## How it showed

The simulator's seed 5024534 ends with "v1007 is back: Stranded".

1. Nodes 0 and 2 commit the volume's deletion. Node 1 misses it.
2. Node 1 hears that node 2's replica is gone, and logs a change of members without it. That can't commit.
3. Node 2's disk goes back to before the deletion.
4. A trial rebuild of the catalog expels node 0. It finds only node 1's copy, which has no majority.

## Cause

A probe showed that only node 0 still had a tombstone, and that the same rebuild with node 0 leaves the volume out. So no disk that the rebuild asked had the deletion.

`judge_deletions` means to excuse that: a deletion can be lost with a disk that had it, and one more fault. But it looks for the harmed node among the copy's latest members, from which step 2 took node 2.

## Fix

No rebuild could know better: the catalog and both disks with the deletion are gone. It lists the volume as one with no majority, and serves nothing from it.

The judge now also excuses a volume that has no majority, if one of the nodes of its placement is harmed and another is expelled.

## Tests

`a_deletion_may_be_lost_with_both_disks_that_had_it` runs the seed, which a later change may re-roll.
