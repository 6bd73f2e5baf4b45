# Bad disks

**Status:** current for reads that fail and for full disks. Stand-ins are replaced by [detours](pool-of-drives.md).

[The review](review.md) left a list of what the store did badly on a failing disk. Each fix below has a
test that was seen to fail without it, unless it says otherwise.

## A read that fails

Three failed tries marked a block damaged for good, with up to 63 neighbours that the read had covered.
A map page that failed lost its whole extent. So an error that passes, while the other copies were away
or bad, lost data.

| Option | Verdict |
| --- | --- |
| Retry for longer | A bad sector then stalls a read that another replica could answer, and a longer error still loses data. |
| A fourth kind of slot, on the disk | A change of format, to remember what the next read finds out anyway. |
| **Keep the pointer, and a doubt in memory** | Chosen. |

A doubted block counts as a flaw, so repair replaces it. Until then each read tries the disk again, and the
cleaner leaves its segment alone. A page is given up only for a patch that brings back all of it. For
30 s a doubt proves nothing: reads wait, and a replica that is being rebuilt doesn't take the block for
lost. After that a read with no other copy gets EIO, but the copy is still kept. A block that fails its
checksum is read once more before it counts as damaged.

The 30 s used to run from an extent's first doubt. So beside a block that had long been unreadable, one failed read was
at once passed on as damage. Each copy now has its own 30 s.

In the simulator, failing reads used to count as harm, which strikes one disk at a time. They now strike any.

## Losses that went unreported

- **A deleted file** was made anew, and read as the journal's end. The folder is now set aside.
- **A cut in the journal** was forgotten if the first commit after it was torn between the new run's notes
  and the quarantine's. They are now one change, and the store reports the cut until it has a whole one.
- **Linux marks a page clean even if it failed to write it.** Opening now drops the files from the page
  cache. The test shows that they are dropped; no failing device was tried. Without direct I/O, writes
  also take turns, because the kernel tells only one flush of an error. That comes from reading, and has no test.

## A write that fails

The maps point at a block before it is written, so a failed commit could only be tried again in its place.
A bad sector stopped the shard for good. So did a device that another had filled, and then no trim could
be recorded either.

| Option | Verdict |
| --- | --- |
| A ballast file, deleted at ENOSPC | Whoever filled the device takes that too. No help for a bad sector. |
| Allocate each segment ahead of the journal | No help for a bad sector. |
| Write the frames elsewhere | Pages in those frames hold pointers, under checksums. |
| **Move the whole segment, beneath the store** | Chosen. One mechanism for both, and the journal knows nothing of it. |

A store with data keeps eight stand-ins allocated. After three failed writes, what a segment holds is copied
to one, and a roster records that. The stand-ins count as free space, so a store that has nothing else left
calls itself `Scarce`. It gives nothing back to the device while room is short, and its journal records
what it has given back, so that a restart doesn't count on that.

The test has a neighbour take every free byte at every turn, and the first version failed it. **A freed
segment is not wholly allocated,** since its last blocks were never written, so each reuse cost a stand-in.
Padding the closing frame mended that, but on simulated slow disks large writes fell from 424 to 392. The
tail is now allocated in the background, once. If that fails too often the stand-ins can still run out, as they
did in a story with tiny segments. The store then gives back a free segment, to make a stand-in of its space.

A review found two more faults. A start that could not read the first copy of the first roster, whose second
was still blank, ignored it and left it there. The next start believed it, and lost the writes in between. It
is now overwritten. And a folder from before the stand-ins has no `annex`, so an upgrade would have set every
node's data aside as damaged. The folder's format is now 2, and an older one is refused untouched.

It also ran the swarm with trims told ahead to every follower, and with a move after each failed write. Nothing
was lost, but 5 seeds of 40,000 hung. In the three that were traced, a trim had emptied a store, which gave its stand-ins back
just before its device was filled. Seed 8040504 hung likewise with nothing altered. A store now keeps them for 10 s.

That was not enough. A store that had been empty for longer, and whose device was then filled to the last byte, could
journal nothing, not even a vote or a trim. One seed in eight of a story hung so. A store now keeps one stand-in for as long as it
has a replica. That costs 16 MiB for each shard, and a store with no replica still keeps none. With two, the story's disk was never
`Exhausted`, which is the state that it is there to test, and one was enough.

## One disk full and a node lost

Writes in the log may yet commit, so they can't be refused, and the full disk had no room for them. All that
came behind them was held, even the new session that a refusal needs.

| Option | Verdict |
| --- | --- |
| The target drops them from its log | Only those of its own epoch. A new target's may have been acknowledged. |
| The full disk logs them without their data | They would commit with one copy, and a resend would be acknowledged. |
| **The full disk keeps room for them** | Chosen. |

It used to spend its last room on writes that the other two had committed without it. Now a target sends a
`Scarce` follower no writes while the others make a majority. Once they don't, it sends a snapshot and the
writes under way, and refuses new ones. A shard's targets hold at most 32 MiB of log, and there is room for
about twice that. Several shards, each with a full log, could still exceed it.

A follower that is left behind would miss the trims too, and so stay full for good. The target tells it of
each, outside the log. A block's version makes that safe, as it does a patch. The test of that found more:
a burst used up the follower's last room before its beat had told anyone. It now takes no writes for its
first 400 ms of being `Scarce`.

The first version overlooked a second disk that fails every write, and above all the target's own. A story
of that hung for good. Such a disk now counts as lost after 1 s.

## On a real device

One of three nodes ran on a 3 GiB ext4 image, under 200 MiB/s of writes to three volumes, while a loop took
every free byte. No write failed. With a second node stopped, all three writers had ENOSPC in about 4 s. Trims,
reads and a migration went on, and the node restarted on the full device. Once the room was back, it caught
up by itself. That was one run, by hand.

## Tests that changed

- **The lost map page** lost its page by failing reads, which no longer loses one. Its reads now come back wrong.
- **Bounded space** allows for the stand-ins, which are a fixed 4 MiB there, on top of its 48 MiB.
- **The target that lacks what the owner has seen** took for granted that the owner's read reaches it before
  its first entry reaches the laggard. Under one seed the read came 9 µs too late, which is the story of the
  test beside it. The laggard's answers now take 10 ms.

## Left

- A superblock or a roster that takes no writes can't move. The first stops checkpoints, and the second a move.
- A segment with an unreadable block can't be copied to a stand-in.

## Trims on a full volume

The independent check filled a device, killed a second node, and saw ENOSPC for 33 of 233 trims, though
the promise was that trims go on. There were two causes, and a reviewer thought both were by design.

- **A trim's edge,** where it covers part of a block, is a write of that block. It is now marked as
  part of a trim, and a full target takes such a write if the block has data already. If nothing would be
  left in the block, the agent sends zeros, which need no room.
- **A trim behind a refused write** was tried again, unless a later write overlapped it: then it might have
  landed on both sides of that write. Such a write now waits for the trim.

The simulator now fails any trim that gets ENOSPC. That found a third way: the volume changed owner while
the trim was behind a refused write. A full target now tells a former owner that it is fenced.

The change shifted the timing of an older scenario, which then failed, for two reasons that were no fault
of the scenario. Patches that were asked for in a moment of room were merged when it had gone, and used up the
last of it. And a store with ample room looked at its device only once a second, so it could write on
for that long after another program had filled it. It now also looks for each segment that it adds.

A review of the fix found two faults in it. An edge must read its block first, so on a full volume each new write passed
it, was refused, and took the edge with it, for ever. Writes now wait for it once one has been refused. And a disk with
no room at all drops every write, so there an edge holds up the log until room returns, as any write under way does. We
tried refusing it instead, which broke the simulator's rule at seed 719.

The cure came later: the mark moved from the request to the record (`is_edge`), so that a follower sees it too. That also
took the special case out of the request, the caller and the courier. A new kind of record would have kept the journal's format, but
each place that looks for a write would have had to look for two, and one that was missed would lose data. So the store's
format is now 2.
