# Membership is one signed roster, on a majority of the nodes

## Status

Current, from version 19. It ends [W66](bugs/W66-an-old-key-that-is-not-shut-out.md) and [H58](bugs/H58-a-shut-out-that-the-catalog-lacks.md).

## Problem

Version 18 told whichever nodes were up which names were revoked, and which keys were wrong. A rebuild merged what it heard.
Nothing outside the catalog said which key was right, and a join was answered on the catalog's word alone. So a lost catalog let a replaced machine back in, in four ways
(W66), and a list that came to light later shut out the rightful one (H58). Three rounds of rules had not closed them.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Whom does a rebuild need? | A quorum | Loses a confirmed change once one disk has gone back. A small exhaustive model shows it, and so does the simulator (`RebuildFromQuorum`) |
| | Every node that is not expelled, each promising the era | **Chosen.** Without the promise, a catalog that was only cut off goes on confirming (`EraNotPromised`) |
| Who confirms a change of nodes? | A majority of the new ones | Loses it (`RosterNotJoint`) |
| | A majority before and after | **Chosen** |
| How does the catalog hold it? | As one row | 11 KB at 231 members, measured. At ten times the target fleet its JSON would pass etcd's 1.5 MB, by estimate |
| | As the rows that it had, and a small head | **Chosen.** Finalising converts only the keys, and changes batch by themselves |
| What do hosts and peers get? | The whole roster | About 40 KB on each of half a million connections, at each change, by estimate |
| | The entries that shut someone out, signed apart | **Chosen.** It is empty in a new cluster, and a drain or a first join does not change it |
| When is the old machine shut out? | At the join | The simplest. But a join that is abandoned, or gets 503, would stop the old machine's VMs, and the guide promises otherwise |
| | When the new one first connects | **Chosen.** The join is confirmed as the entry's `next`. That one field is what is left of successions |
| Is an unknown key with a higher serial adopted? | Yes | A leaked authority could then trade a forgery for a certificate from the next one, and shut out the owner |
| | It is let in, and reported | **Chosen,** as in version 18 |

`baton up` with 30 nodes and 200 hosts, in turns on a busy machine: 1.3 and 1.6 s for release 0.1.0, and 1.1 and 2.1 s for an unoptimised build of this.
That is two runs each, and shows only that it has not become slow.

## Decision

The rules are in `proto/roster.rs` and `plan/roster`, and every seed of the simulator runs them (`sim/membership.rs`). Its judge demands that,
of two confirmed rosters of one incarnation, the later has all of the earlier.

- **The change under way takes in later ones.** Strictly one at a time would deadlock: with two of three nodes dead, the first revocation can never be confirmed, and the second would wait behind it.
- **A change that expels too many for a majority needs all who are left,** and begins an incarnation. So an operator who has lost two racks revokes their nodes, and needs no rebuild.
- **A node refuses a roster of its era that takes anything back.** A catalog from a backup reuses numbers, so those can't order rosters alone.
- **A node counts once it has connected,** and gets no replica until a confirmed roster has it. So the first machines join in any order, and no volume lies on a node that a rebuild overlooks.
- **An expelled node is refused by its peers whatever its serial,** until a controller has seen that its disks are new. Here alone a stale roster can bar a rightful machine, until any peer or controller shows a newer one. Otherwise its old replicas could vote again.
- **The shard that a host is connected to puts the certificate's serial in each `Open`,** and the log refuses a lower one than it has seen. That holds on nodes that have missed the change.
- **A serial is the later of the clock and the last one plus one.** `baton cert issue` can't read the roster. A wrong clock can only get that command's certificate refused, or preferred.

### What it removed

| Gone | Lines |
| --- | --- |
| Successions, their sets of earlier keys, and the judging of a catalog's key against the replaced ones | About 120 |
| The vote on listings and revocations at a rebuild, and its count of racks (`plan/rebuild/roster.rs`) | 127 |
| Two rules for when a revocation would outlast the catalog | About 55 |
| The ten minutes in which an unknown host might be a forgotten one | About 20 |

It is no net saving: it added about 2,200 lines and took out about 600, tests aside. Some 400 lines are in `v18` modules, and go with that version.

### What it costs

- A join needs a majority of the nodes. If most have lost their credentials, they need `baton cert issue` first.
- A removed node can't be undrained, and what is left on its disks is out of reach.
- A rebuild that expels a node, after another's disk has gone back, can lose a change that only those two had. It then [needs `--accept-data-loss`](bugs/K23-a-rebuild-undoes-a-revocation.md).

## What went wrong

- Finalising at first failed unless a majority saved the first roster. The test of full system disks caught that. It now only waits a moment, and a rebuild that finds no roster reads version 18's lists.
- A controller refused an expelled node unless its catalog had that very join. So a backup from before the join would have kept a needed node from the rebuild. Found by reading.
- A replacement of the authority waited for removed nodes, which can no longer connect. Found by reading.
- A rebuild took the nodes' promise before it had claimed the catalog. With three controllers rebuilding at once, a loser's promise made the nodes refuse the winner's next roster (T35). The promise now follows the claim.
- A revoked node was expelled in the roster, but only away to the planner and to `status` (W107). Its volumes kept two copies for the grace time, and the advice was to start it. The planner now takes it for one that is being removed.
