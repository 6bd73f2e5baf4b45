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

The leader approves if each volume has a copy with no flaw, as far on as the node's own, on a node with no failing drive. It asks those nodes after it
has heard the request, and a node counts as failing until all its shards know what they have lost. So two nodes can't each rely on the other, whatever the timing.
An approval names the request, and is void once the drive has recovered.

The roots on the drives say which shards exist, and `data/shards` is gone. A new drive takes the next number in turn, and not the lowest that is free.
A blank folder under a missing mount would otherwise take the absent drive's number, and that drive would be relabelled on its return.

The node also keeps a *roster* of its drives' ids, beside its list of their paths. A start waits for any drive on it, even one that no index knows of, and leaves out those that were
given up. A roster that is lost or old is made up from the drives that the shards' indexes know of.

A node's volumes are those that are placed on it, and those that are being moved off it. No other copy stands in for one from before a salvage, and a node that
is down, or can't read its index, doesn't know that it has one. So a salvage records in the catalog which nodes may, and the leader approves nothing for those.
The audit strikes a node off once all its shards answer that they have none.

An operation that is unanswered for 5 s is reported as failed, and from there the drive is like any that fails. The write may still land. So its space stays busy,
the shard sends that drive nothing more until it has answered, and a slab whose discard is outstanding is never used again in that run. Each drive has its own ring and
threads, or a hung one could fill them. The kernel shares its own threads among a shard's rings, so their limit grows with the number of drives. Before that, a frozen file system held up a write to another drive until it thawed.

A shard that loses an unapplied write with a drive still rejoins as a new member. It had told its target that it held that entry, and Raft has no way to take that back.

## What went wrong

- The first version timed operations by the clock. The model test jumps it by 6 s, and sound drives counted as hung. Now a turn adds at most 100 ms.
- It waited for a log that was cut short only if the index knew of a lost drive. A young log lies wholly on its drive, and then there is no index to know that.
  The first test on real processes lost its data so, and so did 3% of the simulator's seeds. Now any cut is waited for.
- A blank drive beside a missing one was made a new pool, which then refused the one that returned. One seed of 3,000. That now stops the start.
- A drive that had been written off came back while the other was away, and passed for the whole pool. The next start then had two pasts to choose from. One seed of 6,000. Hence the roster.

Someone who wrote none of it then tried to lose data, and found these. Each has a test that failed.

- The leader weighed only the replicas that were *placed* on a node. A move changes the placement first, so its source was approved at once, while it still voted.
- It approved the loss of a copy that a salvage had set aside, or had yet to. That copy had the only record of acknowledged writes.
- Without its roster, a node started unasked from a drive that it had written off, if no shard on that drive pointed into the other. That is the two pasts again.
- A written-off drive counted as "not blank", so a blank one beside it was made a new pool while the real one was away.
- A retiring shard whose roots were both damaged was taken for one that had never been, and its space was reused.
- A log left a drive that was unplugged, the drive that it went to was emptied, and the first returned (seed 3806). Nothing on that one could show that the shard had gone back,
  and its witnesses had crashed, so it voted as its old self. Our first remedy (2fbeaa5) renewed every shard's identity at any start that lacked a drive, so on a node of twelve drives one loss
  cost every replica its vote. Now a root counts only once two drives have it, and so outlives any one. The blunt rule is left for a pool of two, and for two drives lost together.

Two more were mended from reading alone. The roster's check read a label apart from the pool's own read, so a drive that failed the first and answered the
second got in. And adding a drive wrote to the labels of the others, a hung one's too.

## Left

- A node that waits at its start keeps all its shards down, and not just those that lack something. It serves no metrics meanwhile.
- If a drive has failed for good on each of a volume's three nodes, none is written off without an operator, even where they held different blocks.
- A salvage that is ordered and never carried out leaves its nodes' write-offs to an operator, for as long as they hold that volume.
- If each of two drives was written off in the other's absence, and the roster is lost after both, either may win. Peers find the older out, as they do any old disk.
- A start that lacks one of only two drives renews every shard's identity, and so has each read all its data. A log that moves could instead wait for its witnesses to save a later mark.
- The simulator's leader knows of neither moves nor salvages. Only the tests on real processes cover those.
