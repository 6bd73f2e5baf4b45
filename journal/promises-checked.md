# Each promise, as the outside check last found it

The release build of 66e93650 had nine minutes of faults on real processes, thirteen clusters at a time on eight cores.
That was 91 runs of 74 scenarios, with 1.7 million requests, about 2,200 faults and 2,178 moves. **No judged run lost an acknowledged write, or read wrong data.**
Six runs were flagged: H80, W113, T9, twice the wait after a reboot, and once ENOSPC on cramped nodes. H80's run hit its time limit, so its data was not judged.

The tables below are of that build. Later ones had shorter passes, none with a lost write or a wrong answer.

| Build | Runs | Requests | Faults | Longest stall with a majority | Flagged |
| --- | --- | --- | --- | --- | --- |
| 1f588bc5 | 47 | 1.52 million | 1,326 | 6.9 s | C20 and A8: `expel` revoked a running node that lacked one drive. One error of the check's own |
| 71a097d4 | 53, 23 of them of many clones | 1.27 million | 1,162 | 6.3 s | The same `expel`. One wrong expectation of the check's, and two of its crashes, are not counted |
| b66d51c7 | 40, with shared images and adopted segments | 1.37 million | 832 | 6.5 s | None |

## Method

The check was written from the documents and the binary, and shares no code with Baton. Scripted VMs stamp every block, and record each request and answer.
Meanwhile processes are killed, paused, rebooted and cut off, and disks and catalogs are emptied or put back in time.
Each block's history must be linearizable, through a final read-back. The 10 s count only while the agent runs and two replicas are in reach.

"Kept" means that no run on that build showed it broken. The README's [known issues](../docs/KNOWN-ISSUES.md) have what is open, and begin with "the wait after a reboot".
No run had QEMU or libvirt. The judge fails each of 25 doctored records, and the next table shows which of the new judges the last release fails.

## What version 19 promises

| Promise | Result on 66e93650 | On d2047c4 |
| --- | --- | --- |
| A source that has written since the offer keeps its disks until `switch` or `finish`. An idle one lets go with no controller. A hold outlives restarts and a rebuild. | kept: 1,236 held moves, in which 838 sources wrote after the destination had started, and 341 yielded | broken |
| A dead client's held write never lands. | kept: 155 clients | broken |
| A write before an orderly disconnect is finished, and never lands on a later connection's. | kept: 650 disconnects | broken |
| A salvage makes one new volume, and the old one keeps its owner and writes. A remnant stays until it is discarded. | kept: 45 salvages, with crashes, lost catalogs and deletions during the fill | broken |
| The old volume goes on when its other replicas return. | broken: H80, if they return rebooted and the remnant is ahead of both | broken |
| A rebuild needs every node that is not expelled. | kept: 18 refused, and 48 catalogs lost in directed runs | broken |
| A deletion or a revocation is confirmed only by a majority. | kept | broken |
| Those, a removal and an expulsion outlive a rebuild. | kept: 113 deletions, 66 revocations, 6 removals and 3 expulsions, one of a majority | not seen broken |
| A replaced machine stays out after a lost catalog, and its successor stays in. | kept | not seen broken |
| Rebuilds, removals and fills take no guest's room, and `status` says how much they lack. | kept: a node lost at 75%, a rack at 80%, twenty clones, sparse volumes. See the limits | broken |
| A full node takes overwrites, and NO_HOLE zeros keep their space through repair. | kept | broken |
| `status` counts volumes truly. | kept | broken |
| `undrain` waits for the catch-up. Damaged backups, URLs and archives are refused. | kept | not run |
| Version 18's salvages, removals, revocations and open moves outlive finalising and a rebuild. | kept | |

## The older promises

| Id | Promise | Result on 66e93650 |
| --- | --- | --- |
| B1 | A write is acknowledged only when a majority of replicas have it. | kept |
| B2 | An acknowledged write survives any single node's crash and any target failover. | kept |
| B3 | A volume has at most one owning host at any instant. | kept |
| B4 | Once a new owner's first write is acknowledged, no earlier owner's write is ever applied. | kept |
| B5 | A read reflects every write acknowledged before it was issued, on any host. | kept |
| B6 | A volume has at most one serving target at a time. | kept |
| B7 | In a failover or handoff, I/O stalls, or is refused as retryable, for at most 10 s. | broken: T9 (18 s), H80, and the wait after a reboot. Otherwise the longest stall was 9.3 s. The other open T bugs were not aimed at |
| B8 | I/O is never silently dropped. | broken: H80 and the wait after a reboot hold I/O until an operator acts |
| B9 | An aborted migration leaves ownership with the source, and loses no acknowledged write. | kept |
| B10 | A failed target is replaced once, atomically, and all hosts go to that one; a storm of path reports or a 3 s glitch causes no flapping. | kept |
| B11 | A source that pauses 10 s with writes in flight, and wakes after the handoff, changes nothing. | kept, for pauses of random length; none was aimed at a handoff |
| B12 | Thousands of republish and ownership requests in one second don't starve I/O. | kept for 9,000 path reports; a burst of ownership calls was not checked |
| B13 | A disk stays attached, on both hosts, while its VM moves; at 600 hosts, 40,000 volumes of 20 to 500 GB and 3,000 moves an hour. | kept for moves; the fleet's size was not checked (at most eight nodes and four hosts) |
| C1 | An acknowledged write has been flushed by a majority, and survives power loss on any or all nodes. | kept, on simulated drives that forget unflushed writes |
| C2 | Those copies are on two nodes, and in two racks if the volume is placed in three, at every step of a move or rebuild. | kept for one lost rack or disk; a rack destroyed during moves was not checked |
| C3 | A VM's disks switch together or not at all: once the destination has a write acknowledged on any, the source can write to none. | kept |
| C4 | A node back with an old or empty disk catches up before it votes or answers. | kept |
| C5 | Damaged data is repaired while one good copy is left, else refused; it is never served. | kept |
| C6 | A snapshot is all its volumes at one instant between the call and its answer, even during a migration. | kept |
| C7 | A snapshot never changes, and is as durable as a write. | kept |
| C8 | No promise rests on a clock. | kept for pauses; clock jumps were not checked |
| C9 | No I/O, failover or switch of a begun migration needs a controller. | kept, held writes included |
| C10 | With fewer than two replicas I/O is held with no error, goes on when one returns, and `status` says why. | kept |
| C11 | The only errors are EPERM, ENOSPC, EIO and EINVAL, each for its stated cause. | broken once: W113 closed a destination's connections |
| C12 | A write is atomic for each aligned 4 KiB block. | kept |
| C13 | A failed or unanswered write never lands later than its error, nor after a later owner's or a restarted agent's first request. | kept |
| C14 | EPERM to a request of one piece (at most 256 KiB, within 1 MiB, whole blocks) means that it did not land. | kept |
| C15 | Trimmed, zeroed and never-written space reads as zeros. | kept |
| C16 | A node has room until 92% full (90% in O), and one volume may have all of that. | kept: no ENOSPC at 91% full; see below |
| C17 | On full nodes, reads, TRIM and migrations go on, and writes resume by themselves when there is room. | kept. H28, H57 and H63 were not aimed at |
| C18 | A disk whose VM's switch is confirmed depends on its own replicas alone; before that, reads go on. | kept; T9 is under B7 |
| C19 | A replica that is sick or slow is left behind, and its targets move once. | kept for stalls; changes of target were not counted |
| C20 | It heals with no operator: a returned node catches up, a lost one is rebuilt after the grace time, a lost drive is rebuilt. | broken: H80, and the wait after a reboot; otherwise kept |
| C21 | Drives that fail, hang or go missing on all of a volume's nodes, and return intact, cost no data; nothing unreadable is overwritten before a write-off. | kept |
| C22 | No process dies, hangs or halts a volume by itself. | kept |
| A1 | Any 512-byte-aligned request of up to 32 MiB works, as do FLUSH, FUA, TRIM, WRITE_ZEROES, block status and several connections. | kept |
| A2 | An export is ready when the call answers, and its URI stays valid when its agent restarts, with no controller. | kept |
| A3 | An export is bound to one generation for life; each attachment and migration gets new paths. | kept |
| A4 | A write from an earlier owner or an aborted destination gets EPERM or, once detached, a closed connection. | kept |
| A5 | Once the source has let go, or with no hold, the destination's first write is the switch. Its reads before that move nothing. | kept |
| A6 | `switch` and `finish` move ownership without the source's help, even a dead one. | kept |
| A7 | A migration has one winner: abort answers 409 `already_switched` if too late, and `switch` and `finish` 409 if aborted. | kept; W113 is under A8 |
| A8 | Every call is safe to repeat, and errors have the stated shape and statuses. | broken once: W113 |
| A9 | Conflicts are refused with 409: a second attachment or migration, another size, deleting or reverting what is attached, deleting what is exported. | kept |
| A10 | `GET /v1/volumes/NAME` comes from the replicas, and `current` means up to date. | kept |
| A11 | `baton up` on an existing folder brings back the same data and attachments, and `argv` restarts a process. | kept for `argv`; a second `baton up` was not checked |
| A12 | A grown volume has its new size on a new connection, and zeros there; limits hold. | kept for growth; limits were not checked |
| A13 | What INTERFACE.md lists stays as it is. | kept, but for the changelog's upgrade steps |
| S1 | A snapshot is whole or absent, and no part of a spoiled attempt is left. | kept for listed snapshots; leftovers were not counted |
| S2 | Taking one pauses no I/O. One of a single volume needs no host. | kept for I/O; a snapshot with no host was not aimed at |
| S3 | A clone is usable at once, starts with its snapshot's data, and outlives the snapshot and its volume. | kept |
| S4 | A revert takes effect at once, and keeps all snapshots and the size. | kept |
| S5 | A snapshot's export is read-only, on any host, and survives the agent's restart. | kept |
| S6 | `since` marks every block written or trimmed between the two snapshots. | kept |
| S7 | A backup is named only when whole and flushed; a chain restores the snapshot; mismatched chains are refused. | kept for restoring a chain, and refusing a damaged one; the rest was not checked |
| S8 | Snapshots can be deleted in any order, free their space, and outlive their volume. | kept; freed space was not measured |
| O1 | Drain, restart and undrain, SIGTERM, and restarts of controllers and agents cause no error; `drain` refuses if a majority would be lost. | kept; the refusals of `drain` were not judged |
| O2 | `node remove` moves every replica, of a live or a dead node, and never drops the last copy of a write. | kept |
| O3 | An old replica is erased only once the three placed are current; replicas leave a node that is over 90%, and don't flap. | kept for loss; flapping was not checked |
| O4 | Drives can be added, drained and removed while the node serves; someone else's data is refused and untouched. | kept for adding and draining folders; the rest was not checked |
| O5 | A salvage says first what would be lost, and never merges or erases another copy unasked. | kept |
| O6 | An empty or old catalog is noticed; meanwhile calls get 503, nothing is erased and I/O goes on; a rebuild recovers all that O lists. | kept |
| O7 | No id or generation is used twice. | kept for volumes' ids and generations |
| O8 | With three controllers, losing one stops no call for long. | kept, but calls were only held to 90 s |
| O9 | Members can be upgraded in any order and rolled back until finalised; a build refuses what is outside its range and changes nothing. | kept from d2047c4: forward, back, forward and finalised, under faults. Refusals were not checked |
| O10 | `status`, metrics and alerts name what is wrong. | kept for `status`; metrics and alerts were not checked |
| O11 | QEMU and libvirt migrate by the documented recipes, and the script's exit code says where the guest is. | not checked |
| O12 | Cinder's connections keep B9 and C3 for all of an instance's volumes, as the table in OS says; closed ones get 409. | kept through the API, for an abort, a finish and an idle VM; the driver was not checked |
| O13 | A block device holds its I/O while the agent is down, resends within 3 s, returns under the same link, and fails once fenced. | not checked |
| X1 | Someone with no certificate or token can do nothing; a guest can do nothing beyond its disks. | kept for a wrong token on every route; the rest was not checked |
| X2 | A host reaches only the volumes and snapshots granted to it, can't write once fenced, and can't pose as another member. | kept for fenced hosts; the rest was not checked |
| X3 | A read token changes nothing; each change is logged with its holder's name. | kept on every route; the log was not checked |
| X4 | A join token is good for one name, its roles, one key each, and its time. | kept for a second use; the rest was not checked |
| X5 | A revoked member is shut out for good, across restarts, with or without a controller. | kept for a host; not aimed at a node or a controller |
| X6 | Renewal, an overdue certificate and replacing the authority stop no I/O. | kept for a new authority; the rest was not checked |
| X7 | Only `socket_group` can open exports, and it can't read the agent's key; keys never leave their folder. | not checked |

Also not checked: `trust-disks`, `volume write-off`, the guards of late calls, and the bounds on memory.

## What it found

Earlier builds of version 19 had 250 more runs, with 4.8 million requests.

- **H80:** after a salvage, the old volume hung with every node up, if its other two nodes returned rebooted. An idle volume now goes on.
  One that was under load can still wait for `trust-disks`, and `status` says so.
- **H82:** a salvaged volume's third replica was placed on a dead node, so one reboot held it. Fixed.
- **W107:** `status` advised starting a revoked node, whose replicas waited out the grace time. Fixed.
- **W113,** seen once, on the last build. Under power cuts, `begin` got 503 for 62 s, and then 200 with working exports. Those closed 0.1 s later,
  and `finish` got 409 `aborted`, though nobody had aborted. No write was lost. [Fixed](bugs/W113-a-beginning-given-up.md).

## Limits, and other flags

- **A finished rebuild does not give way.** Four nodes were 63% full, one died, and its replicas were rebuilt. Guests that then grew by a tenth of the room got ENOSPC.
- **Members that still run d2047c4 keep its faults.** Under such a controller a lost rack still filled the rest (H74), and a mixed cluster refused overwrites when full.
- **ENOSPC on cramped nodes,** three times in one run. That scenario runs its nodes out of room on purpose, and doesn't tell the judge. One node was full; that a second was full or away was not verified.
- **No majority for 90 s,** in two runs with power cuts on an earlier build. The machine was overloaded, and in the run examined most starts were killed before they had opened their stores.
- **A source's write after its yield aborts the move.** That is the design. The judge first took the destination's EPERM for an error.
  It now allows that only if the source was idle until the destination had a write.
