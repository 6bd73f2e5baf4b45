# A salvage makes a new volume

**Status:** current. It replaces [Salvage sets the other copies aside](salvage.md).

## Problem

A salvage made one copy the only voter of its group, under the same id. So one id could have two groups, and everything else had to tell them apart by a count of salvages.
That count had to reach each node, each host and each rebuilt catalog in time. The files of L14, L15, L55, L59, W42, W43, W64 and W80 each show it failing to.
Three bugs were left:

- [W13](bugs/W13-a-salvage-beside-a-living-majority.md): a majority that was only cut off went on, so one volume had two owners. No message can reach it.
- [L37](bugs/L37-a-rebuild-forgot-a-salvage.md): a rebuild that heard of no salvage served the old data.
- [H71](bugs/H71-a-salvaged-revert-on-a-full-node.md): the lone voter could be a full node, on which reads hung.

## Options

| Option | Two owners of one id | Copies of a new write | Cost |
| --- | --- | --- | --- |
| Keep histories, and spread the news better | Whenever the majority is cut off | 1 | Another rule for each path of the news |
| A lease from the controllers, without which a majority stops | Never, if clocks keep their rates | 1 | All I/O would need a controller |
| **Freeze the copy, and clone it under a new id** | Never | 2 | A second node before the first write, and room for the remnant |

Only the last was built. The first can't end W13, and the second gives up a promise that holds every day for one that matters once.

## Decision

- **A remnant is a frozen copy.** It is in no group, and its shard reads it alone, for a clone or a read-only export. Only its pins and labels can change.
- **The salvaged volume is an ordinary clone** of the remnant's head. One catalog commit renames the old volume and gives the clone its name.
  A call that dies before that leaves only a remnant, which its repeat finds. After it, the reconciler does the rest.
- **The old volume is left alone.** With a majority it is an ordinary volume. Without one it is dormant: nothing waits for it, and its log is told of a detachment if it returns.
- **Names are in the labels.** The clone's says which volumes it replaces, and the remnant's has the new name, so either is enough for a rebuild. A clone that has yet to be founded is known by its pin.
- **A remnant of a clone keeps its origin and its pin.** It borrows what it lacks for each read, and stores nothing, so a full node is no obstacle.
- **Snapshots stay with the old volume,** whose log has them. The price is that the new one can't be reverted to them, and that its next backup is a full one.

**Rules removed:** the leaps of epochs, indexes and replica ids at a salvage; the lone voter, with its reboot rule and its witness; news of a salvage in hosts and in nodes' directories;
`may_run_on` and `--others-are-stopped`; the proof that a copy is redundant, and erasure by it; the replay of labels, pins, deletions and growth into a salvaged log; orders that outlive their call.

**Lines:** about 1,760 were removed from the product's sources, and 2,820 added. So the code has grown, by what was not possible before: reading and exporting remnants, and a volume that lives on under another name.
The tests and the simulator are as long as they were.

**What is left of histories** is what stored data needs. A volume that 0.1.0 has salvaged still has its count in its replicas' ids, and an earlier history may still return.
Three `v18` modules, of 150 lines, freeze such a copy. The count is also still compared where copies are ranked, exports are opened and migrations are judged. Nothing raises it.
A copy that 0.1.0 set aside is a remnant as it is.

## What went wrong

- H71 came back in the new volume. It was placed on the full node too, and a read waited for that member to offer a block that no one could have. A block that the remnant lacks is now given up without it.
- The new drill failed 6 of its first 600 seeds, for an older bug (H78). A fill brought damaged blocks to a replica that was in doubt, no repair ever looked at them, and the fill never ended.
- A shard that lacked the remnant answered `Fenced` to an agent that was searching for it, which ended the export.
- A frozen target's shard lives on, so its followers never missed it. Freezing now says farewell.
- A remnant that had missed a deletion undid it at the next rebuild, and one with an open migration opened that again. A salvage now leaves tombstones, and a dormant disk leaves its migration.
- The first plan was to detach the old volume. That would have stopped the very VM whose writes are to be kept. Instead, calls that know only the name follow the lineage.
- Some of a salvage's facts are in no volume's log, and a tester's rebuilds on real processes lost six of them. `salvages_rebuilt.rs` has each.
  - Of two salvages that waited for a second node, the earlier got the name (W101). The deletion of such a volume was undone (W105).
  - With the new volume deleted and the remnant discarded, the old volume got the name back (W108). A tombstone now prevents that.
  - A migration whose first disk was salvaged was forgotten, even after its switch (W102).
  - A snapshot that may have been deleted got its name back (W103). One of both volumes called both by one name, so a clone got the wrong one (W106).
- After a rebuild, a snapshot that was taken of `db.v7` alone listed that disk as `db` (W114). Its label now says whether it came after the salvage.
- Hosts held I/O for ever on a last disk that was salvaged in mid-migration (H79). An old volume with a majority could not be salvaged once nothing had its name (H81).
- The new volume could get its third replica on one of the dead nodes, since placement preferred a neighbour that was down to a stranger that ran. One reboot then held it (H82). That order is now reversed, for every new volume.
