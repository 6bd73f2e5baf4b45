# Zones above racks

**Status:** current.

## Problem

With nine racks in three halls, 82 of 180 volumes had two replicas in one hall. So a hall's loss would have stopped them.
Racks have rules in the placer, the planner, the forecast of room, the target's change of members, the removal of nodes and the witnesses of the catalog's mark. A second copy of each was not wanted.

## Options

How a target learns that two members share a zone:

| Option | What is wrong with it |
| --- | --- |
| Send a zone's id in place of the rack's, with no new field | A member keeps the id that it was added with, and only placed members are relabelled. So a voter that is leaving has a rack's id, and its successor a zone's. They never match, and a free vote can put both in one rack. |
| The same, after a record that relabels each volume's members | One more step for every volume, which a move must wait for and a failover must not lose. |
| A zone in each `Member` | Members that are older than the zones have the same trouble. |
| **A move's placement lists the zones of its nodes, and of those that it is leaving** | 8 bytes in each placement, and a small map during a move. |

What happens when a node with no zone appears, once the rule is in force:

| Option | What is wrong with it |
| --- | --- |
| The rule lapses | One forgotten flag would let rebuilds and balancing take volumes out of their zones. |
| The node is refused | It can't be looked at or repaired through the cluster. |
| **A known node keeps its zone, and a new one takes no replicas** | It needs a third state, `Zone::Missing`. |

## Decision

[`Domains`](../crates/plan/src/domains.rs) says where each node is, and the widest level of which the cluster has three: node, rack or zone. The placer is given that level's names, and knows of nothing else.
The target's rule is unchanged: it asks `Placement::shares_failure_domain`. Spreading is the existing cause `Crowded`.

- **A volume that is not yet in three zones may be rebuilt in three racks.** Otherwise one small node in a third zone would start the rule, fill up, and leave every later rebuild with no place. A move that can wait must bring the volume nearer to three zones.
- **The roster has a zone as `ZONE/RACK`, in the rack's field.** Its file and its signature have no version, so a new field would have needed a second file. Nothing is written so before version 21.
- **A node joins again when the version rises.** Its first message can't carry a zone at 20, and finalising restarts nothing.
- **The catalog's mark needs witnesses in two zones.** With racks, a controller that rebooted while a zone was away would have missed several racks, and held every call.
- **`status` counts the unspread volumes by reading their rows.** It keeps the count for 1 ms a volume, or a hundred times that if it is zero.

The planner's model and the simulator (`--zones`) each catch two planted bugs: a placement that omits the zone of a leaving member, and a rebuild that takes a volume out of its third zone. `faults/zone-lost.toml` loses a zone with real processes.

## What went wrong

The new field made every `Message` 8 bytes larger, which clippy noticed. The largest variant was version 18's unused order to salvage. That is now in a box.

## What is left

- A move that began before the rule started knows only racks, until it ends.
- For half a second after the rule starts, another controller may still take its witnesses from two racks of one zone.
- As with racks, a move into a third zone does not go back if its destination fills up or dies. The old voter stays until another node there takes it.
