# A node's drives and cores

**Status:** in use. `crates/baton/tests/it/drives.rs` tests it with real processes.

## Problem

Operators add, drain and replace drives while a node serves, and change its `cores`. Any of the pool's methods may wait
for a drive that hangs. And the pool keeps no map of its free space: what is free is what no open shard points to.

## Options

| The list of drives is kept | For | Against |
| --- | --- | --- |
| In the config alone | One source | Each change takes a restart |
| In the catalog | Changes while the node is down | A node could not start without a controller, or would need its own copy anyway |
| **On the node, as a difference from the config** | It starts alone, and the config still works | A change needs the node up |

| With fewer cores | For | Against |
| --- | --- | --- |
| Merge the shards' indexes at the start | Copies no data | A replica's shard and disk are part of its membership, and of the marks that witness old disks |
| **Run the surplus shards until the planner has emptied them** | A move within a node exists, and is tested | It copies each replica once, and needs room for that |

## Decision

- One thread owns the list and calls the pool. Shards pass it commands, and read its latest look, without waiting.
- A drive is on the list, durably, before it joins the pool. So a crash in between costs nothing.
- At the start, a drive that can't be opened or is someone else's shows as failed, if the node has another. A drive of
  another format, or of another life of the node, stops it: only the operator can tell which side is right.
  So does one that is in use or forbidden: it is most likely sound, and a start without it gives up all that it holds.
- The node records how many shards it has opened, and drops the last ones at a start that finds them empty.
  It erases their roots first.
- The planner goes on looking at a dropped shard, since a replica may have been placed there and never built.

## What went wrong

The planner weighed a move within a node against one shard's share of the space. A replica larger than that share could
never have left a retiring shard. It now weighs whole nodes.

A dropped shard kept its root. When `cores` rose again, it claimed the slab that its old log named, though another
shard had homes there by then, and those were lost.
