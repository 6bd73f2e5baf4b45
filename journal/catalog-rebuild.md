# Rebuilding the catalog

## Status

Current for labels and marks. [Whole rebuilds](whole-rebuilds.md) replace its incomplete rebuilds and its rule for deletions. It replaces turning away the members that an empty catalog did not know, and the warning against restoring a backup.

## Problem

Only the catalog knew any name. An empty one left every volume unreachable. An old one was worse: it closed the disks of every VM
that had been attached or moved since, and nothing told it that it was old.

## Options

None of the losers was built. They differ in what they can recover, and not in speed.

**Where names are kept.**

| Option | Why not |
| --- | --- |
| On the hosts, which have them already | Detached volumes and snapshots have no host. A dead host's VM is the one that must be found by name. |
| Copies of the catalog on the nodes | Each is behind the logs, so the logs must be read anyway. It is a second replicated store. |
| **As labels in each volume's own log** | Chosen. A label is as safe as its volume's data, and moves, catches up and is salvaged with it. |

**How an old catalog is found out.**

| Option | Why not |
| --- | --- |
| Members hold something that it lacks | A deletion, a detachment or a revocation leaves nothing to hold. |
| One serial number | An old catalog writes its way past it before the witness connects. Every controller would write that key. |
| etcd's revision | The same, and deleting the keys raises it. |
| **A count of commits for each run of a controller** | Chosen. A run is never resumed, so a lost count stays lost, as with [old disks](old-disks.md). |

**What an old catalog may do.** A check at each place that erases, closes or numbers would have to be remembered by every later change.
Instead the catalog itself answers nothing, as in an outage, which all calls and upkeep already sit out.

## Decision

- **Labels.** A volume's comes with its first state, and an attachment's or migration's within its `Offer`, so those calls cost no further
  commit. A snapshot is labelled once it is whole, which costs one. So one with no label was never acknowledged, and can be deleted.
- **A deletion leaves the highest tombstone,** which a move does not. Any one outweighs a majority of leftovers. Nothing else counts as a deletion.
- **Witnesses.** A controller keeps its own mark beside its keys, and gives it to its nodes. Hosts are no witnesses, since a hostile one could stop all calls.
  On etcd, the mark is a condition of every request, so a restore under a running controller fails the next one.
- **Nodes keep the roster:** each node's rack and mode, and the revocations. A node is believed unless most have it as revoked.
- **Counters leap** by 2³². That figure is the catalog's *era*, and marks carry it, so a second rebuild leaps past the first.
- **A call that was cut short is recorded as begun.** A migration is always recorded as open, and its lead volume then says whether it has switched.
- **Marks of disks** are gathered from the peers. In a complete rebuild, that is both peers of each replica on an absent node.
- **A rebuild is complete** if every volume has a target, and the absent nodes are in one rack. Otherwise the operator must accept it,
  and the catalog is old again when an absent node returns. So there is no second way to take in what a late member knows.
- **Its writes are not atomic,** but the catalog stays old until the last. Each depends on one row that names the writer.

With 40,000 volumes and 15,000 attachments on 6 nodes and 20 hosts, a dry run took 9 s, and a rebuild of the embedded catalog 24 s and 370 MB. Every
attachment was listed as before. That is one run of an unoptimised build, with the data in memory, on a machine with five times more work than cores.

## What went wrong

Found by reading, before it ran:

- An old catalog's first word to each member overwrote the addresses and modes that the rebuild relies on. It now says nothing.
- A deleted volume whose nodes were away had no snapshots that anyone knew of, and so would have been erased.
- With no record of what members hold, a replacement of the authority would have ended at once, and shut out the absent ones.

A test then showed a node's removal ending just after a rebuild. The node had yet to be admitted, and so seemed to hold nothing.

A script then emptied or restored the catalog 23 times under 24 callers, who made 11,860 calls of every kind and checked their data. No data was wrong. Three repeats of
a call that had been cut short got the answers that the guide now lists, since an aborted migration leaves no label.

Left:

- An old catalog passes for current if the controller's own mark went back too, and no node that is up has been up since the backup.
- A node's mark is saved within a minute, and at once for a new run. If every member restarts, the nodes can't tell a backup from that minute.
- A rebuilt catalog takes each listed member's key on trust once, as a new cluster does.
- After an incomplete rebuild, the catalog vouches for disks on the word of the peers that answered.
- A revocation is lost if no node has heard of it. Hosts are not asked.
- The simulator does not run it. Its decisions have tests of their own, and the rest is tested on real processes.
