# Each promise, as the outside check last found it

The build e2a3a61 had 33 minutes of faults on real processes, twelve clusters at a time: 328 runs of 147 scenarios, with 8.7 million requests, 8,954 faults and 9,771 moves.
Only the fix of H73, one line in the catalog's rebuild, came after it. **Every row was checked on that build,** and none only on an earlier one. What was left out of a row is said in it. "Kept" means that no run showed it broken.
Testers who read the code found more than this check does: the README's [known issues](../README.md#known-issues) have what is open, and those that no row names were not met here.
"The wait after a reboot" is the one that the known issues begin with.

| Id | Promise | Result on e2a3a61 |
| --- | --- | --- |
| B1 | A write is acknowledged only when a majority of replicas have it. | kept |
| B2 | An acknowledged write survives any single node's crash and any target failover. | kept |
| B3 | A volume has at most one owning host at any instant. | broken: W13 (two hosts write after a salvage); otherwise kept |
| B4 | Once a new owner's first write is acknowledged, no earlier owner's write is ever applied. | broken: W13 (a salvage through the API); otherwise kept |
| B5 | A read reflects every write acknowledged before it was issued, on any host. | kept |
| B6 | A volume has at most one serving target at a time. | kept |
| B7 | In a failover or handoff, I/O stalls, or is refused as retryable, for at most 10 s. | broken: H17 with a reboot (65 s), H61 (until an operator acts), T5 (14 s), T7 (26 s), T9 (18 s), T30 (10.1 s), and the wait after a reboot. The runs aimed at T6 and T8 stayed under 10 s |
| B8 | I/O is never silently dropped. | broken: H17 with a reboot, and H61: I/O is held until an operator acts |
| B9 | An aborted migration leaves ownership with the source, and loses no acknowledged write. | kept |
| B10 | A failed target is replaced once, atomically, and all hosts go to that one; a storm of path reports or a 3 s glitch causes no flapping. | kept |
| B11 | A source that pauses 10 s with writes in flight, and wakes after the handoff, changes nothing. | kept |
| B12 | Thousands of republish and ownership requests in one second don't starve I/O. | kept |
| B13 | A disk stays attached, on both hosts, while its VM moves; at 600 hosts, 40,000 volumes of 20 to 500 GB and 3,000 moves an hour. | kept at 600 hosts and 40,002 volumes of 20 to 500 GB, on six nodes, with moves and failures; nearly all volumes were idle and empty |
| C1 | An acknowledged write has been flushed by a majority, and survives power loss on any or all nodes. | kept, on simulated drives that forget unflushed writes |
| C2 | Those copies are on two nodes, and in two racks if the volume is placed in three, at every step of a move or rebuild. | kept (a rack destroyed during moves) |
| C3 | A VM's disks switch together or not at all: once the destination has a write acknowledged on any, the source can write to none. | kept |
| C4 | A node back with an old or empty disk catches up before it votes or answers. | kept |
| C5 | Damaged data is repaired while one good copy is left, else refused; it is never served. | kept |
| C6 | A snapshot is all its volumes at one instant between the call and its answer, even during a migration. | kept |
| C7 | A snapshot never changes, and is as durable as a write. | kept |
| C8 | No promise rests on a clock. | kept for pauses and wall-clock jumps of up to 20 years |
| C9 | No I/O, failover or switch of a begun migration needs a controller. | broken: H61, and the wait after a reboot; otherwise kept. T29 was not aimed at |
| C10 | With fewer than two replicas I/O is held with no error, goes on when one returns, and `status` says why. | kept |
| C11 | The only errors are EPERM (another host owns it), ENOSPC (fewer than two replicas have room), EIO (no good copy, or a former owner's write of unknown fate) and EINVAL (malformed, past the end). | broken: W53 (a write or zeroing past the end gets ENOSPC); otherwise kept |
| C12 | A write is atomic for each aligned 4 KiB block. | kept |
| C13 | A failed or unanswered write never lands later than its error, nor after a later owner's or a restarted agent's first request. | kept |
| C14 | EPERM to a request of one piece (at most 256 KiB, within 1 MiB, whole blocks) means that it did not land. | kept |
| C15 | Trimmed, zeroed and never-written space reads as zeros. | kept |
| C16 | A node has room until 92% full (90% in O), and one volume may have all of that. | kept as narrowed (the logs' reserve): no ENOSPC at 91% full; see below |
| C17 | On full nodes, reads, TRIM and migrations go on, and writes resume by themselves when there is room. | kept. H28, H57 and H63 were not aimed at |
| C18 | A disk whose VM's switch is confirmed depends on its own replicas alone; before that, reads go on. | kept as narrowed; T9 is under B7 |
| C19 | A replica that is sick or slow is left behind, and its targets move once. | kept |
| C20 | It heals with no operator: a returned node catches up, a lost one is rebuilt after the grace time, a lost drive is rebuilt. | broken: H17 and H61; otherwise kept |
| C21 | Drives that fail, hang or go missing on all of a volume's nodes, and return intact, cost no data; nothing unreadable is overwritten before a write-off. | kept |
| C22 | No process dies, hangs or halts a volume by itself. | kept |
| A1 | Any 512-byte-aligned request of up to 32 MiB works, as do FLUSH, FUA, TRIM, WRITE_ZEROES, block status and several connections. | kept (one request of 32 MiB each way, besides the long writes) |
| A2 | An export is ready when the call answers, and its URI stays valid when its agent restarts, with no controller. | kept |
| A3 | An export is bound to one generation for life; each attachment and migration gets new paths. | kept |
| A4 | A write from an earlier owner or an aborted destination gets EPERM or, once detached, a closed connection. | kept |
| A5 | The destination's first write is the switch, with no call; its reads before that see the source's writes and move nothing. | kept |
| A6 | `switch` and `finish` move ownership without the source's help, even a dead one. | kept; calls are held during H61, which is under O6 |
| A7 | A migration has one winner: abort answers 409 `already_switched` if too late, and `switch` and `finish` 409 if aborted. | kept |
| A8 | Every call is safe to repeat, and errors have the stated shape and statuses. | kept |
| A9 | Conflicts are refused with 409: a second attachment or migration, another size, deleting or reverting what is attached, deleting what is exported. | kept |
| A10 | `GET /v1/volumes/NAME` comes from the replicas, and `current` means up to date. | kept |
| A11 | `baton up` on an existing folder brings back the same data and attachments, and `argv` restarts a process. | kept |
| A12 | A grown volume has its new size on a new connection, and zeros there; limits hold. | kept (growth, and an IOPS limit) |
| A13 | What INTERFACE.md lists stays as it is. | kept: the same check still runs |
| S1 | A snapshot is whole or absent, and no part of a spoiled attempt is left. | kept |
| S2 | Taking one pauses no I/O. One of a single volume needs no host. | kept |
| S3 | A clone is usable at once, starts with its snapshot's data, and outlives the snapshot and its volume. | kept |
| S4 | A revert takes effect at once, and keeps all snapshots and the size. | kept |
| S5 | A snapshot's export is read-only, on any host, and survives the agent's restart. | kept |
| S6 | `since` marks every block written or trimmed between the two snapshots. | kept |
| S7 | A backup is named only when whole and flushed; a chain restores the snapshot; mismatched chains are refused. | kept, with the order of the file's flush, its naming and its folder's flush |
| S8 | Snapshots can be deleted in any order, free their space, and outlive their volume. | kept |
| O1 | Drain, restart and undrain, SIGTERM, and restarts of controllers and agents cause no error; `drain` refuses if a majority would be lost. | kept |
| O2 | `node remove` moves every replica, of a live or a dead node, and never drops the last copy of a write. | kept |
| O3 | An old replica is erased only once the three placed are current; replicas leave a node that is over 90%, and don't flap. | kept; returns were watched for 30 s only |
| O4 | Drives can be added, drained and removed while the node serves; someone else's data is refused and untouched. | kept, for folders and block devices |
| O5 | A salvage says first what would be lost, takes the best copy, and never merges or erases another history unasked; one answered 503 happens within 3 s or never. | kept, but for W13, which is under B3 and B4 |
| O6 | An empty or old catalog is noticed; meanwhile calls get 503, nothing is erased and I/O goes on; a rebuild recovers all that O lists. | broken: H61 (the rebuild gets 503 with every node up), H17 with a reboot, and the wait after a reboot (503 with one node away) |
| O7 | No id or generation is used twice. | kept (generations, epochs, and volumes' ids across rebuilds) |
| O8 | With three controllers, losing one stops no call for long. | kept |
| O9 | Members can be upgraded in any order and rolled back until finalised; a build refuses what is outside its range and changes nothing. | kept between b8ce54a and this build, both ways, and for the refusal of versions 17 and 99. Finalising a new version was not checked: there is only one |
| O10 | `status`, metrics and alerts name what is wrong. | kept: a real Prometheus raised 14 of the shipped alerts, each for its fault, with their delays taken out. The other alerts were not provoked |
| O11 | QEMU and libvirt migrate by the documented recipes, and the script's exit code says where the guest is. | kept for QEMU, and for libvirt's script, with interruptions and post-copy |
| O12 | Cinder's connections keep B9 and C3 for all of an instance's volumes, as the table in OS says; closed ones get 409. | kept through the API; the Cinder driver was not checked |
| O13 | A block device holds its I/O while the agent is down, resends within 3 s, returns under the same link, and fails once fenced. | kept, in an emulated Linux 6.1 guest. The 3 s were only checked to within half a second |
| X1 | Someone with no certificate or token can do nothing; a guest can do nothing beyond its disks. | kept (wrong tokens on every route, junk on the ports, and a guest that sends malformed NBD) |
| X2 | A host reaches only the volumes and snapshots granted to it, can't write once fenced, and can't pose as another member. | kept in part (an agent refuses another's key or folder, and a socket opens no other volume); a host that forges messages was not checked |
| X3 | A read token changes nothing; each change is logged with its holder's name. | kept (every route; the log for 4 kinds of change) |
| X4 | A join token is good for one name, its roles, one key each, and its time. | kept |
| X5 | A revoked member is shut out for good, across restarts, with or without a controller. | kept for a host, a node and a controller |
| X6 | Renewal, an overdue certificate and replacing the authority stop no I/O. | kept |
| X7 | Only `socket_group` can open exports, and it can't read the agent's key; keys never leave their folder. | kept for sockets and keys' modes |

## Only on an earlier build

- **`check --heavy`** passed on b8ce54a: 8 minutes of faults, 2.7 million requests, and a longest stall of 4.5 s. It was not run again.
- **H68** was found on b8ce54a, where its two directed scenarios failed 10 times in 10. They, and the random one that first met it, passed every time on the final build.

## Flags that were no bugs

Each was read from its record.

- **ENOSPC and 507 on cramped nodes** (C7, C16). That scenario fills its nodes, and doesn't tell the judge. At each ENOSPC that was examined two nodes were over 92% with their logs, and at each refused clone one was at 90% or more.
- **A stall of 11.2 s** (B7), in one random run. One replica's disk had been damaged, its successor was still catching up, and a second replica was down. The judge had counted the successor. I/O went on 0.9 s after the second returned.
- **A set-aside copy that was not listed** (O5), once. The list was asked for just as that node's cut ended, and had none of its copies. Its log shows that it still had that copy.
- **Exits on an upgrade** (C22). The build refuses, by name, folders in an unreleased format that it can't read, and changes nothing.
