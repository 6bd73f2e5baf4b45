# A VM's disks at one instant, with no pause

**Status:** current.

## Problem

Each disk is a Raft group of its own, so nothing on the nodes orders a write to one disk against a
write to another. A database that commits on one disk and then writes to a second needs that order in
its snapshot. The snapshot must also be whole or absent when the VM changes hosts in the middle of it,
or when its agent or the controller dies.

## Options

| | One instant | What I/O pays | If its driver dies |
| --- | --- | --- | --- |
| The controller puts a record in each log | **No.** With eight disks at 2,000 IOPS, the benchmark's checker reached its limit of 10 violations within 30 snapshots | Nothing | Part is left |
| Hold the disks' writes, snapshot each, and let go | Yes | The slowest disk's commit, and a whole failover if one is under way | Writes stay held until a timeout. Not built |
| **The agent numbers a marker in each disk's writes, in one step** | Yes | One small record for each disk | Part is left, and can be told from the whole |

The first is kept as the planted bug `snapshot-disk-by-disk`. For one volume it is right, and needs no
host, so one volume's snapshot is taken that way.

The time of a call, in ms: the median and the longest of 60. These are from one run of each, on three
nodes with no other I/O, while the machine had twice as much work as cores.

| Disks | In memory | On disk |
| --- | --- | --- |
| 1 of 16 TiB, empty | 1.8, 6.4 | 4.8, 15.8 |
| 3 of 16 TiB, empty | 3.0, 15.5 | 7.8, 18.9 |
| 2 of 500 GiB, with 1 GiB written | 6.7, 14.9 | 6.6, 14.1 |
| 32 of 16 TiB, empty | 11.5, 21.3 | 11.4, 21.1 |

A call is three flushes in turn: the pending row, the markers, and the row that says it is taken.

`workloads/backups.toml` kept every promise through 400 snapshots. [What they cost the writes](earlier-figures.md#snapshots)
is within the noise.

## Decision

**Markers take the session's next number, as writes do.** So the rules that land each write once and
in order also put the marker in its place, through any failover, and the fence stops a former owner's.
The agent stores nothing about them.

**The logs are the judge.** Each order draws a random *cut*. A snapshot is whole if every volume has
it with the same cut. An order that is repeated to a restarted agent has another cut, so two halves
can't pass for a whole. Any controller can ask that question, so the call and the reconciler share one
function. What is not whole is deleted, which also bars its late markers, and the next attempt has a new id.

**The reconciler orders no markers.** It finishes what is whole already, and undoes the rest. A snapshot
that it took afresh would be of an instant long after its call.

**The logs also say who the owner is.** The catalog can't, since a destination's first write tells it nothing.

**Snapshots outlive their volume.** A filling clone needs its source's replicas after the source is
deleted, so a volume without a name had to exist anyway. The alternative, deleting a volume's
snapshots with it, would have taken one disk out of a VM's snapshot. The price is that the deleted
volume's last contents stay on the nodes too.

**A snapshot or a pin ends in the catalog first.** The same commit leaves the record that tells the
volumes, and the reconciler repeats it. So a deletion never fails for want of a majority.

## What went wrong

- A marker's id comes from a host, and the controllers took their next numbers from above every id in the logs. One forged id of 2^64 − 1 would
  have left the cluster no generation to give. They now step over such ids instead.
- A salvage takes a log back in time, so deleted snapshots and closed exports came back, with nothing in the catalog to end them again. The salvage
  call now commits what the catalog knows to be missing.
- An export that raced the deletion of its snapshot was told that a salvage had lost the snapshot.
  Random calls on three controllers, which were killed in turn, found that in seconds. A refusal that
  rests on a row must be confirmed against that row, like a change.
- A volume that loses its name is renamed in the catalog. The code that moves replicas took a name
  that had gone for a deleted volume, and would have erased the replicas that it was leaving. That was
  found by reading each user of a name, and no test aims at it.
- The first test of a nameless volume's repair killed all three of its nodes within 10 ms. It waited
  for a node's count of replicas to be 0, which it also is before the node's first report.
