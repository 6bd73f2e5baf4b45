# Write-offs

**Status:** current. It replaces the rule in [one pool of drives](pool-of-drives.md) by which a node gave up a drive by itself.

## Problem

What is free is whatever no index points to. So whatever a node could not read at one moment was reused the next:

1. A device that was missing at a start, or failed for 10 s, was forgotten. The same fault on a volume's three nodes lost data that the drives still held.
2. A shard with a damaged root or checkpoint started empty, and its homes were overwritten.
3. The number of shards was kept in a file beside the drives. With that lost and `cores` lowered, a shard was left out, and its space reused.

And a drive that hung, with no error, stalled its shards for ever.

## Options

None was measured. They differ in what can go wrong.

| Option | Verdict |
| --- | --- |
| Keep the pointers into an absent drive, and repair around them | It covers homes and pages. A shard whose log is absent has no pointers, so nothing says which space on the other drives to spare. |
| An allocation table, so that an unreadable shard's space can be set aside | A second thing to make durable in step with every log. The pool was built to do without it. |
| Never go on without an operator | Every dead drive would need one, at any hour. |
| Peers approve | A shard that has lost its index doesn't know its volumes, or so whom to ask. |
| **The node overwrites nothing until a controller or an operator approves** | Chosen. |

## Decision

A node can't know whether its copy is the last, so it asks. Opening a store was already in two steps, of which the first only reads. The node now
stops between them if a shard lacks anything. A running node keeps a failing drive, as it always kept its last one.

The steward approves if each volume has a copy with no flaw, as far on as the node's own, on a node with no failing drive. It asks those nodes after it
has heard the request, and a node counts as failing until all its shards know what they have lost. So two nodes can't each rely on the other, whatever the timing.
An approval names the request, and is void once the drive has recovered.

The roots on the drives say which shards exist, and `data/shards` is gone. A new drive takes the next number in turn, and not the lowest that is free.
A blank folder under a missing mount would otherwise take the absent drive's number, and that drive would be relabelled on its return.

An operation that is unanswered for 5 s is reported as failed, and from there the drive is like any that fails. The write may still land. So its space stays busy,
the shard sends that drive nothing more until it has answered, and a slab whose discard is outstanding is never used again in that run. Each drive has its own ring and
threads, or a hung one could fill them.

A shard that loses an unapplied write with a drive still rejoins as a new member. It had told its target that it held that entry, and Raft has no way to take that back.

## What went wrong

- The first version timed operations by the clock. The model test jumps it by 6 s, and sound drives counted as hung. Now a turn adds at most 100 ms.
- It waited for a log that was cut short only if the index knew of a lost drive. A young log lies wholly on its drive, and then there is no index to know that.
  The first test on real processes lost its data so, and so did 3% of the simulator's seeds. Now any cut is waited for.
- A blank drive beside a missing one was made a new pool, which then refused the one that returned. One seed of 3,000. That now stops the start.

## Left

- A node that waits at its start keeps all its shards down, and not just those that lack something. It serves no metrics meanwhile.
- If a drive has failed for good on each of a volume's three nodes, none is written off without an operator, even where they held different blocks.
- A start does not wait for an absent drive on which the index that it finds has nothing. That index may be stale, if the other drives took no root just before.
