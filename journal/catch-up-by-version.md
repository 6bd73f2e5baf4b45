# One mechanism for catch-up, rebuild and damage

**Status:** current. Its pace is now [the scheduler's](scheduler.md).

## Problem

A replica can lack data in four ways: it was away, it is new, its disk is old, or a block is
damaged. Each could have had its own protocol. Worse, a replica that is still catching up may be
needed at any moment: if the target dies, it is half of the only majority.

## Options

These were weighed on paper.

1. **Replay the log from the target's disk.** It copies every overwrite, needs the log kept for as
   long as a node may be away, and still needs a second mechanism for when it wasn't.
2. **A Raft snapshot that carries the changed extents.** The replica acknowledges nothing until the
   last byte has come. If the target dies meanwhile, the volume stalls for the rest of the copy.
3. **Install the state at once, mark changed extents as missing, and fetch them later.** The replica
   follows the log within a round trip. This was our first choice, and it loses data: marking a whole
   extent missing throws away its unchanged blocks. If B and C fall behind in turn, on the same
   extent, those blocks are left on A alone, and one failure destroys acknowledged writes.
4. **The same, but keep the blocks and record the doubt.** Each block has a version, the index of
   the entry that wrote it. A snapshot gives each changed extent a *gap*: a span of the log whose
   writes it may lack. Repair asks a peer for the blocks with versions in that span, and keeps the
   higher version of each.

## Decision

We took 4. Only committed entries give versions, so merging is safe from any peer, in any order, at
any time. Two replicas with different gaps repair each other. A new replica is a gap over all of
history; a damaged map page is one over the history that the page held; a damaged block asks for itself. An old
disk's data is a sound base, so it too copies only what changed. A target with gaps still serves: a
read that meets one has that extent fetched first, so a failover never needs a second handover.

It costs a version per block in the map. The log is never read back from disk, except at a restart.

## What went wrong

- Our first choice loses data, as above.
- A follower that has acknowledged an entry, and then gets a snapshot, would drop that entry with the rest of its log: one of only two copies. So the state remembers where each
  recent epoch began, and the follower first applies every entry that the snapshot shows to be committed.
- Repair slowed by up to six times once flushes took over half a millisecond, which under load they nearly always do. The independent check saw catch-ups of 40 to 87 s. Without that rule, a node that
  was away for 11 s from 288 MiB under 2,400 writes a second caught up in 6 s against 42, with a write p99 of 10.8 ms against 11.8.
- A follower counted as current however far behind it was, so `status` could show nothing degraded. Now one that takes over 3 s to get an entry does not.
