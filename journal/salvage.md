# Salvage sets the other copies aside

**Status:** replaced by [A salvage makes a new volume](salvage-makes-a-new-volume.md). The choice of the best copy still holds.

## Problem

At 571e0bb a salvage could destroy the only good copies of a volume. Write 256 MiB, wipe a follower, kill the other two
half a second into its rebuild, and salvage from it. When the two whole replicas returned they were erased, 206 MiB read
EIO, and the volume was "healthy". That took four faults:

1. The controller never looked at the copy. It took the first shard of the named node, placed before leaving. So in a move
   within a node it also picked the part-built shard over the whole one beside it.
2. `join` erased any copy from before a salvage, to make room for the new replica.
3. A replica counts as whole once nobody has any more to give it, so that a rebuild can end. Health was derived from that alone.
4. Two replicas that returned together had a majority of the old members, and the guide said to empty them by hand.

Reading found two more. A power cut in the middle of a salvage could leave a member with uncommitted entries applied.
And a late `Remove` could erase the survivor, if that was a replica on its way out.

## Options

What happens to a copy that returns:

| Option | Loses data | Extra space | Why not |
| --- | --- | --- | --- |
| Erase it | yes | none | This was the bug. |
| Merge its blocks into the gaps | no | none | The VM has run since, so the result is a disk that never existed. |
| Leave it in place, and wait for an operator | no | none | With three nodes, the volume stays at one copy meanwhile. |
| The shard erases it if the volume has all of it, and otherwise sets it aside | if the survivor dies before the rebuild ends | one copy, sometimes | The shard can't know that the volume is safe. |
| **The shard always sets it aside; the controller discards it once that is surely harmless** | no | one copy | |

How two that return are stopped:

| Option | Holds when | Why not |
| --- | --- | --- |
| Wait for the new target to add them again | it wins a race against their election | This was the bug. |
| A restarted replica waits for the catalog | they have restarted | I/O would depend on a controller. |
| **Every connection tells them first** | they reach a controller, or a node with a new replica | |

## Decision

- **A shard never erases a copy of an earlier history.** It renames it in the store, to an id in a reserved range, in one
  durable step that also raises the tombstone. No message between replicas can name that id. `Discard` erases it, and so
  does the volume's deletion.
- **A member's id says which history it is in.** So any message from a later history sets the replica aside, and any from an
  earlier one is answered with the news. Shards send that news ahead of their first heartbeat, and controllers send it with the
  roster, ahead of their word as a witness. `Remove` names its history too.
- **A salvage sets its own copy aside first,** makes the new state there, and renames it back. A power cut leaves the old member,
  the new one, or a copy that can be salvaged again. The news goes out only once it is durable.
- **The choice has no I/O** (`plan/salvage.rs`). Every shard is asked what it holds. A whole copy beats a part-built one, and
  then the later log wins. A part-built one needs `accept_part_built`. The state remembers the copy that it came from, so that a
  repeated call does not go back to the replica that the first one set aside.
- **The audit discards a copy only if it is sure:** the salvaged copy was whole, this one's log is a prefix of that one's, it has no
  block ahead of its log, and the volume has three current replicas and nothing unreadable.
- **Unreadable is reported apart from degraded,** since no repair will end it, and balancing must not wait for it. A gap that nobody
  can fill closes once its whole extent has been written again.

Two that return and reach nobody else look exactly like a majority after a partition. They may serve an owner that is cut off
with them. No protocol can prevent that, short of making every majority ask for leave.

## What went wrong

Nothing tested a salvage that was a mistake. Every scenario salvaged a whole replica, and two of them asserted as the goal that the
others "give up their history". The simulator had its own salvage, with no choice in it, and the swarm never ran one,
because the checks allow no lost write.

Now 15% of seeds end with a drill, unless a drive is damaged. The survivor is whole, behind, being rebuilt, or in the middle of a move, and power
cuts strike around each step. The operator salvages from it, the others return, and if anything was lost the operator goes back to a
copy that was set aside. So every acknowledged write must be there in the end, and the usual checks apply. Three planted bugs
show that it can fail: erasing the others, taking a part-built copy unasked, and calling an unreadable volume healthy.

A review then found two more, both in the controller, where the simulator does not look:

- **`node remove` ended while the node had the only copy of a write.** It went by the placements and moves in the catalog. A copy that is set aside is in
  neither, nor is a volume's only replica after a salvage from such a copy. A removal now ends only when the audit has left nothing on the node.
  What it waits for is in the node's row, so that a restart of the node or the controller does not end the wait.
- **A controller lost a volume that was salvaged where it is not placed.** It asked only the placed shards, which were the dead ones, unless it had ordered the salvage
  itself. The volume was "unavailable", and could be neither attached nor healed. Its row now lists the shards that it is leaving, and those are asked too.
