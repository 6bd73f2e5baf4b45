# Controllers: no locks, and the lead volume's log as the judge

**Status:** current. A controller reaches most members through another: see [gateways](gateways.md).

## Problem

Several controllers are active at once, any may die between two steps, and callers
repeat calls at any later time. A migration touches up to 32 volumes, two hosts and the catalog.

## Options

- *A lock or lease for each attachment.* A paused controller outlives its lease, so each step has to
  be safe to delay anyway, and then the lock only adds waiting.
- *A state in the catalog for each step* (switching, finishing, aborting), written before the step.
  The destination's first write switches without telling the catalog, so those states could never be
  the truth. Racing `finish` and `abort` would overwrite each other's intent.
- *Ask the lead volume first.* We chose this. A call puts its wish to the lead (Claim, Withdraw, or
  just Describe), carries the verdict to the other volumes, and last commits to the catalog by
  compare-and-swap. The lead's log is the record of intent. A whole migration is three commits.

## Decision

A late caller can do no harm with what it sends, since that concerns generations that are over. It
can *conclude* wrongly: a volume remembers only four former owners, so a very late Withdraw is
answered as if it had won. Its commit then finds the migration changed, and it starts again.

The price: a controller that dies in `finish` leaves the migration *switched*, and it is *finished* only when the caller repeats the call. The caller must do so in
any case, since the controller may have died before reading it.

**Generations without a hot key.** One counter in every transaction would serialise all migrations.
Each controller takes blocks of 1,024, and takes a new one if its own is not above the highest that
the attachment has seen. That figure lives in the attachment's row while its volumes are attached,
so a migration writes to no volume's row.

**A disk added to a running VM gets a generation of its own.** The first idea was to offer it the
VM's. But the volume may have seen a higher one elsewhere, or that very one if it was taken away and
is put back, and a new generation for the whole VM would close its sockets. The next migration
brings all disks under one again.

**Absence proves nothing.** Erasing replicas that the catalog does not know would turn a lost
catalog into a lost cluster. So a deleted volume leaves a small row for good, and only that permits
erasing. A node or host that arrives holding things, and is unknown to the catalog, is turned away:
otherwise volume ids would be given out again, and reconciling would close exports under running VMs.

**Dead hosts.** A call waits for a host's Unexport only until the host has been silent for 300 ms,
and later calls don't wait at all until it is heard again. It is reconciled when it reconnects, and
each minute in case only another controller had lost it.

**Pileups.** Changes, republishes and reads each have a queue: 128 run, up to 8,192 wait for at most
3 s, and the rest get 429. Republishes for one volume share one search. A call is given up after
6 s, which is no worse than a crash. Figures are in [catalog.md](catalog.md).

## What went wrong

- `baton node drain` could return at once with targets still on the node, since its count came from a report up to a second old. It now waits for a fresh one.
- Under a bulk creation, status called 130 volumes unavailable that had yet to hold their first election. A shard now reports a replica only if it has no target at two reports in a row.
- A shard that missed a volume's deletion kept its replica for up to 30 minutes, and reported it as degraded, which held up balancing. Auditing every troubled shard would list thousands of volumes
  just when a node has failed. So each second the leader looks up 32 of the volumes that reports name, at random, and removes those that were deleted.
  That missed an idle replica whose peers had missed the order too, and were audited first. So a replica that is deleted names its members, and they get the order as well.
