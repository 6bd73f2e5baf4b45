# One mechanism for catch-up, rebuild and damage

## The problem

A replica can lack data in four ways: it was away, it is new, its disk is old, or a block is
damaged. Each could have had its own protocol. Worse, a replica that is still catching up may be
needed at any moment: if the target dies, it is half of the only majority.

## Options, weighed on paper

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

We took 4. Only committed entries give versions, so merging is safe from any peer, in any order, at
any time. Two replicas with different gaps repair each other. A new replica is a gap over all of
history; a damaged map page is one over the history that the page held; a damaged block asks for itself. An old
disk's data is a sound base, so it too copies only what changed. A target with gaps still serves: a
read that meets one has that extent fetched first, so a failover never needs a second handover.

It costs a version per block in the map. The log is never read back from disk, except at a restart.

## A second hole, found while writing it

A follower applies an entry only when it hears that it is committed. One that has acknowledged an
entry, and then gets a snapshot, would drop that entry with the rest of its log: one of only two
copies. So the state remembers where each recent epoch began, and the follower first applies every
entry that the snapshot shows to be committed.

## Under hot writes

The independent check saw catch-ups of 40 to 87 s. Repair's pace of 32 MiB/s was divided by up to six
once flushes took over half a millisecond, which under load they nearly always do. So it was slowest
just when there was most to fetch. That rule dated from before lanes and the pauses for bulk writers,
which now keep a busy disk from tipping over. A catch-up now has a rebuild's pace, and slows only while the
link from its source has a queue. In the simulator, on disks that flush in 3 ms, 120 MiB was not fetched
within 6 s before, and is now.

On real processes, one run each and side by side, with data in memory and 2 ms added to each operation: a node
that was away for 11 s from 288 MiB under 2,400 writes a second took **about 42 s to catch up before, and 6
after**. Write p99 over the minute was 11.8 and 10.8 ms. What it costs on a real disk was not measured.

The check also saw `baton status` list nothing as degraded for 16 s, at the end of which a volume was.
We could not tell from its record what had happened, but found a way for it to: a follower counted as
current however far behind it was, for as long as the target's memory held what it lacked. Now one that
takes over 3 s to get an entry does not.
