# H18: an owner, or a former one, whose replicas had all moved waited without end

## How it showed

An agent was down, or cut off, while all three of a volume's replicas moved. Its VM's I/O was then neither answered nor refused: for as long as no controller was in
reach, and for the source of a switched migration until the finish.

The review of the host found it.

## Cause

An agent asked only the shards that it knew. One that had given up its replica knew nothing of the volume, and may have been switched off. No controller tells a switched migration's source of placements.

## Fix

When a disk has waited for 3 s and none of its shards has word of the volume, the agent asks every shard of the fleet, 32 at a time (`agent/search.rs`). A former owner so finds the target, and is refused by it.
While no controller is heard, only word of a target counts, since a replica may be one that a move left behind. The agent then also asks shards for their directories, so that it finds nodes that have joined, or changed
address, meanwhile. That is hearsay: it is never saved, and a node's certificate still has to prove who answers.

A forwarding address on the old nodes would not do: a node that has been removed is usually switched off.

An agent that reaches no controller and no node whose address it knows still waits. It has nobody to ask, and so is as one that is cut off.

## Tests

- `a_source_whose_replicas_have_all_moved_is_refused_though_the_migration_is_unfinished`
- `a_former_owner_whose_replicas_have_all_moved_is_refused_with_no_controller`
- `an_owner_whose_replicas_have_all_moved_to_nodes_that_it_never_heard_of_needs_no_controller`

## Cost

A new message, `WantsDirectory`. A host that has searched keeps a connection to every shard. Hosts also search, in vain, for a volume whose three replicas are all out of reach, or that has no majority while no controller is heard.

## Review

A tester reran the outside check's `former-owner` and `owner-restarts-after-moves`, which pass. They then let a restarted agent search with no controller while only the two replicas from before a salvage were up, and had a target.
Its writes, reads and a snapshot's reads waited, with no error and no stale data, and went on once the real replicas were back. Nothing was found. Hostile directories were judged by reading only.
