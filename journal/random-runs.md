# The random runs against a model, and seed 33

**Status:** a record of earlier builds.

The review that made the list of bugs left five scripts that make random calls and faults on real processes, and check each answer against a model. They are not part of this project.

## Five new seeds each

After the fixes to wrong answers, each ran with seeds 701 to 705, for 90 s of faults. All 25 runs passed.

| Script | Faults |
| --- | --- |
| `model_run.py`, `vm_run.py`, `salvage_run.py`, `partitions.py` | Their defaults |
| `churn.py` | Cuts, and kills and pauses of controllers and etcd, beside kills of nodes and hosts, and removals. No rebuilds |

## Seed 33

`model_run.py --seed 33 --tight --nodes 5 --capacity 300M` had once found volumes still degraded 90 s after their disks were slowed. A seed doesn't fix the timing. Two more runs passed, but each took over 70 s at that step. In the second, the nodes were watched.

- Five nodes are in three racks, so n3 is alone in its rack and has a replica of every volume. It filled first, to 93%.
- A full node takes no data, so its replicas fell behind. None could move, since its rack has no other node.
- The script's ballast went on being written, to its two replicas on emptier nodes. It then trims a random amount from its end, which n3 had mostly never stored. So n3 got room only from a rare, long trim.
- After such a trim everything was healthy within seconds. Meanwhile `baton status` said that n3 was full.

So the wait is set by the script's dice, and the slow disks only make it throw them less often. That is [what a full node does](../docs/LIMITS.md), and no bug.

## The sweep before 0.2.0

Another 29,000 new seeds ran on 5148fe5b. Three failed: [W118](bugs/W118-an-old-answer-vouched-for-a-new-repair.md), [H94](bugs/H94-a-drain-waits-for-a-dead-copy.md) and [H96](bugs/H96-a-deletion-lost-with-two-disks.md).
After W118's fix, the next 17,000 passed. So the goal of 100,000 that all pass is missed, and longer sweeps are likely to find more.
