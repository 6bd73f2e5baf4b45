# One pool of drives

**Status:** current. It replaces the stand-ins of [bad disks](bad-disks.md). [Write-offs](write-offs.md) replace its rule for giving up a drive.

## Problem

A node could use one drive, and each shard had a fixed share of it. On nodes of 2 GiB and 8 cores, one volume met
ENOSPC at 191 MiB. A real node has a dozen drives, which fail, return old, and are replaced one at a time.

## Options

None of these was measured. They differ in what can go wrong, and not in speed.

| Question | Option | Verdict |
| --- | --- | --- |
| Who owns free space? | Each shard leases whole slabs, and allocates units within them | A deleted volume leaves holes in one shard's slabs that no other can use. That is a false ENOSPC, or else a compactor. |
| | **One allocator for the node, by units, under a lock** | Chosen. Only a large write or write-back takes the lock. |
| What records it? | An allocation table on the drives | A second thing to make durable, in step with every shard's log. |
| | **Nothing: at start-up each shard claims what its index points to** | Chosen. Nothing can leak across a restart, and a shard whose log is lost frees its space by saying nothing. |
| A log write that keeps failing? | Copy the segment to a spare, as before | It needs the old one to be readable, so it can't leave a dead drive. |
| | **A detour: the rest of the segment goes to another slab, which the root names** | Chosen. The same step takes a log off a bad sector, a full file system or a dead drive. |
| A direct write that fails? | Retry in place | A dead drive would hold up the shard's commits. |
| | **Log its data again, and report nothing flushed until a later commit attests that** | Chosen. |
| How is an old drive told? | A mark written with every commit that touches it | Exact, but it adds a write to the commit, and a mark that fails to land makes a sound drive look old. |
| | **A mark within 100 ms, which the log records once it is durable** | Chosen. Anything staler than the mark shows still fails its checksum. |

## Decision

The index vouches for each page, and the page for each block. So every checksum is rooted in the log, and stale or
foreign data on any other drive is refused. Marks make that loss known at once, so that it is repaired and not left for the scrub.

Space is freed only once the change that let it go is *settled*: a later commit attests it. Flushed is not enough. Replay checks the
last commit's direct writes against their checksums, so reusing one of those units would make an acknowledged commit look torn.

A log that has gone back in time may point to space that another shard has reused. Whichever shard claims it first keeps it, and the other
repairs. Its homes may also be newer than it is. So after any such loss the store reads and checks every extent, and its replicas don't count
as whole until then.

If a shard's log drive dies while the node runs, the shard keeps its replicas: the log takes a detour, and a checkpoint from memory follows.

A folder that is not mounted, or a drive that is locked, stops the node's start. A device that is missing then, or a drive that fails every write for 10 s, is forgotten. We thought of keeping its pointers in case it returns. A unit
could then be half repaired, with blocks in two homes, and we chose the simpler rule. So the same fault on one drive of each of a volume's
three nodes loses data that the drives still hold.

## What went wrong

The model test passed at its first run, on one to three drives with half of all writes failing. It never loses a drive, and that is where the
bugs were. Two readers who had written none of it, and the simulator, found these. Each has a test or a story, except the one marked.

| Kind | Bug |
| --- | --- |
| Lost a write | An emptied or old drive made the last commit's direct writes fail their check, so an acknowledged commit passed for a torn one. Both found it. |
| Lost a write | A log whose last frame ran on to a missing drive passed for a whole one. |
| Lost a write | Nothing flushed the drives before replay. (The real backend does, as it opens them.) |
| Lost a shard | A drained drive was removed while it alone had the latest root. We had seen that race, and thought it negligible. Two seeds of 100,000 met it. |
| Lost a write | A log that had just run on to a drive with no fresh mark passed for whole when that drive came back old. One seed of 100,000. |
| Lost data | A shard that was dropped with fewer `cores` kept its root, and claimed another's homes when it came back. A second reader. |
| Lost a drive | One that was still locked by a killed process, or not yet mounted, was given up for good. The second reader. |
| Lost a drive | A drive that had been replaced in its absence could take its number back, which emptied its successor. |
| Wrong root | The root on a drive that had missed a run could pass for the newest. |
| Wrong unit | A direct write that failed late could be rescued into the unit of its drive's successor. From reading; no test. |
| Stuck | One unreadable block in the checkpoint's segment filled the log for good. |
| Stuck | A drive that had turned read-only was never given up, since its reads cleared the suspicion. |
| Stuck | Detours and unwritten frames counted as a full log, so a target with a failing drive admitted nothing. |
| Stuck | A drain never ended, in two ways: an empty unit for pages, and the first slab of a segment with a detour. |
| Busy | Idle stores logged the same entries again for ever, wrote marks for ever, and reread an unreadable page with no pause. |
| Space | A file system that another had filled looked ample, from the stock alone. A page on another drive than its extent's took a whole unit. |

## Left

- `statvfs` runs under the pool's lock, so a hung file system stalls every shard.
- A unit that takes no writes is freed, and handed out again.
- An unreadable sector in the last commit, or under an unapplied entry, stops the node from starting.
- A unit's number has 32 bits, so at most 256 TiB of a drive is used. A node has at most 255 drives.
