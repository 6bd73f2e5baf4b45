# A catalog is rebuilt whole, or not at all

## Status

Current. It replaces the incomplete rebuilds of [rebuilding the catalog](catalog-rebuild.md). [The roster](roster.md) is its other half.

## Problem

A deletion was given to whichever nodes were up, and a rebuild used whichever nodes were up. So the catalog could fork, and the forks were merged by eras, tombstones and labels of use.
L40, L45, L48, W1, W6 and W17 each added a rule to that merge. [W62](bugs/W62-a-confirmed-deletion-came-back.md) and [W79](bugs/W79-deleting-what-a-rebuild-left-out.md) were left, since the same numbers could stand for two opposite histories.
[H17](bugs/H17-a-restart-needed-a-controller.md) and [H61](bugs/H61-a-rebuild-waits-for-a-witness.md) were waits for an operator, which came from not knowing what the rebuild had missed.

## Options

None of the losers was built. They differ in what they get wrong, and not in speed.

| Question | Option | Why not |
| --- | --- | --- |
| Which nodes | Any, with eras that have ids and tombstones that have names | It ends the two known cases, and keeps the merge. |
| | A majority | With six nodes, a volume's quorum can lie outside it. |
| | **All that are not expelled** | Chosen. |
| A volume with no target | Refuse until it has one | It may be waiting for the catalog, which is H61. One volume would hold up every call. |
| | Take the latest state that a replica has applied | A replica need not know that its last entries are committed. Planted as `rebuild-skips-unapplied`, this fails 16 of 150 seeds. |
| | **Take the longest log, and check it once there is a target** | Chosen. |
| A copy that missed its volume's deletion | Hand tombstones on at each removal | They grow for ever, and an expelled node hands on nothing. |
| | Erase nothing until every copy has the deletion | One dead node would keep the space of every volume that it shares. |
| | **Give it no name, unless its members can still make a quorum** | Chosen. |
| A node that waits for a write-off | Count it as absent | The write-off waits for the catalog, and the catalog for the write-off. |
| | Keep a list of its volumes outside its drives | A second file system in the path of every creation and move. |
| | **Excuse it, if every other disk is accounted for** | Chosen. |

## Decision

- **A deletion is committed in its volume's log before it is confirmed, or anything is erased.** The log is asked first, so a call that gets 503 has as a rule changed nothing. The records are those of version 18, so this works beside that release.
- **A volume has ended** once its members that are left can make no quorum. Nothing waits for its log then.
- **A tombstone only stands for a log that has been erased.** If all of those are gone, so are the members that had the deletion, and any copy that is left is of an ended volume.
  A rebuild can't tell that from a live volume that has lost two nodes. So it erases nothing, and lists both as `NAME.vID`.
- **The longest log of a quorum has all that was committed,** by Raft's argument for elections. If it ends in facts that may not be committed, a row keeps that entry's stamp. The leader compares it with the target's, once there is one, and has the catalog count as old if it differs.
  Until then, no deletion that finds nothing is confirmed.
- **The roster notes each lost disk,** until all of its volumes have majorities again. With none noted, each quorum has a member beside any one node, so a node that can't read its drives hides nothing (H17).
  Otherwise the rebuild waits for the drive, or for an operator's write-off, which now needs no catalog.
- **The rebuilt catalog is a witness at once,** with the highest mark that any node has of each disk (H61). The catalog's mark is there for a disk so old that its volume has since moved to other members. Those were its peers, and all have been asked.
- **Hosts add only their sockets' paths,** wherever a log is sure.

The price: one dead node holds up a rebuild until an operator names it. A deletion needs a majority, and takes one more question, one more entry and one more commit of the catalog.
One more case loses its witness: if the catalog, one disk and the recent past of a second are all lost at once, only the marks that nodes remember can show it.

**What it removed:** about 1,470 lines of the controller and the plan, for about 1,320 new ones. Of those, 190 only read what version 18 has left (`v18.rs`). These rules went:

- `--accept-incomplete`, the blind spot of racks, and rebuilds that rested on hosts.
- Tombstones for any two racks, their dating and backdating, and their handing on at a removal.
- Labels of use on six kinds of call, and the weighing of each deletion against them before it erased.
- The rows of deleted snapshots, the hold on a volume that could not be asked, and the half hour in which a snapshot passed for a repeat.
- Attachments that might lack disks, and the ranking of namesakes by use.
- Leaps in the count of salvages, the nodes' lists of salvages, and exports as witnesses of them.
- Votes on which nodes there are.

## What went wrong

- An ended volume was first judged by expulsions alone. But a removed node may join anew under its name, and replicas move. So a member is also gone if its shard has erased it, or its disk is struck off.
- A shard with no copy first counted as gone. It may be a founder that has missed the creation, which any one member can still set up.
- A detachment was confirmed as soon as its volume was deleted, whether or not the log had either. The deletion now commits the release first.
- `--force` gave up a catalog that worked, for a rebuild that an absent node would refuse. It now makes a dry run first. These four were found by reading.
- A test showed that replicas never left a node which a rebuild had expelled: the planner skipped removed nodes.
- The simulator first judged deletions only after other acts, and 150 seeds missed the planted `deletion-not-logged`. It now judges each as it is confirmed.

The simulator judges a rebuild after every act, with random nodes expelled. Its controller goes on from the rebuilt marks and moves, and keeps the rest of its catalog. Its volumes have no labels, so names are tested in `plan` and on real processes.
