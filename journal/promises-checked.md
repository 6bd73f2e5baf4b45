# Each promise, as the outside check last found it

That was 202 runs on real processes, on three busy cores, with builds from just before the fixes of L45, H35, T5 and W43. "Kept" means that no run showed it broken.

| Id | Promise | Result |
| --- | --- | --- |
| B1 | A write is acknowledged only when a majority of replicas have it. | kept |
| B2 | An acknowledged write survives any single node's crash and any target failover. | kept |
| B3 | A volume has at most one owning host at any instant. | broken: W13 (two hosts write after a salvage); otherwise kept |
| B4 | Once a new owner's first write is acknowledged, no earlier owner's write is ever applied. | broken: W13 (a salvage through the API) |
| B5 | A read reflects every write acknowledged before it was issued, on any host. | kept |
| B6 | A volume has at most one serving target at a time. | kept |
| B7 | In a failover or handoff, I/O stalls, or is refused as retryable, for at most 10 s. | broken: H27, H36, T5 to T9, T11 (10.3 s, once), T16, T17; random-slow-6 46796232 (10.4 s, lateness 1.8 s, cause unknown) |
| B8 | I/O is never silently dropped. | broken: H27 (lost-catalog-lost-drive --reboots), H36 |
| B9 | An aborted migration leaves ownership with the source, and loses no acknowledged write. | kept |
| B10 | A failed target is replaced once, atomically, and all hosts go to that one; a storm of path reports or a 3 s glitch causes no flapping. | kept |
| B11 | A source that pauses 10 s with writes in flight, and wakes after the handoff, changes nothing. | kept |
| B12 | Thousands of republish and ownership requests in one second don't starve I/O. | kept |
| B13 | A disk stays attached, on both hosts, while its VM moves; at 600 hosts, 40,000 volumes of 20 to 500 GB and 3,000 moves an hour. | kept at 3 hosts; scale not checked |
| C1 | An acknowledged write has been flushed by a majority, and survives power loss on any or all nodes. | kept |
| C2 | Those copies are on two nodes, and in two racks if the volume is placed in three, at every step of a move or rebuild. | kept in part (one node a rack) |
| C3 | A VM's disks switch together or not at all: once the destination has a write acknowledged on any, the source can write to none. | kept |
| C4 | A node back with an old or empty disk catches up before it votes or answers. | kept |
| C5 | Damaged data is repaired while one good copy is left, else refused; it is never served. | kept |
| C6 | A snapshot is all its volumes at one instant between the call and its answer, even during a migration. | kept |
| C7 | A snapshot never changes, and is as durable as a write. | kept; one flag (random-cramped-rare 46512713) was a clone refused with 507, see C16 |
| C8 | No promise rests on a clock. | kept for pauses; clock jumps not checked |
| C9 | No I/O, failover or switch of a begun migration needs a controller. | kept, but for the accepted wait |
| C10 | With fewer than two replicas I/O is held with no error, goes on when one returns, and `status` says why. | broken: T17 |
| C11 | The only errors are EPERM (another host owns it), ENOSPC (fewer than two replicas have room), EIO (no good copy, or a former owner's write of unknown fate) and EINVAL (malformed, past the end). | kept |
| C12 | A write is atomic for each aligned 4 KiB block. | kept |
| C13 | A failed or unanswered write never lands later than its error, nor after a later owner's or a restarted agent's first request. | kept |
| C14 | EPERM to a request of one piece (at most 256 KiB, within 1 MiB, whole blocks) means that it did not land. | kept |
| C15 | Trimmed, zeroed and never-written space reads as zeros. | kept |
| C16 | A node has room until 92% full (90% in O), and one volume may have all of that. | kept for I/O; whether that 507 had its cause is not established |
| C17 | On full nodes, reads, TRIM and migrations go on, and writes resume by themselves when there is room. | kept |
| C18 | A disk whose VM's switch is confirmed depends on its own replicas alone; before that, reads go on. | kept as narrowed; T9 is under B7 |
| C19 | A replica that is sick or slow is left behind, and its targets move once. | kept |
| C20 | It heals with no operator: a returned node catches up, a lost one is rebuilt after the grace time, a lost drive is rebuilt. | broken: H17, H27 |
| C21 | Drives that fail, hang or go missing on all of a volume's nodes, and return intact, cost no data; nothing unreadable is overwritten before a write-off. | kept |
| C22 | No process dies, hangs or halts a volume by itself. | kept |
| A1 | Any 512-byte-aligned request of up to 32 MiB works, as do FLUSH, FUA, TRIM, WRITE_ZEROES, block status and several connections. | kept |
| A2 | An export is ready when the call answers, and its URI stays valid when its agent restarts, with no controller. | kept |
| A3 | An export is bound to one generation for life; each attachment and migration gets new paths. | kept in part (paths not compared) |
| A4 | A write from an earlier owner or an aborted destination gets EPERM or, once detached, a closed connection. | kept |
| A5 | The destination's first write is the switch, with no call; its reads before that see the source's writes and move nothing. | kept |
| A6 | `switch` and `finish` move ownership without the source's help, even a dead one. | kept |
| A7 | A migration has one winner: abort answers 409 `already_switched` if too late, and `switch` and `finish` 409 if aborted. | kept |
| A8 | Every call is safe to repeat, and errors have the stated shape and statuses. | kept |
| A9 | Conflicts are refused with 409: a second attachment or migration, another size, deleting or reverting what is attached, deleting what is exported. | kept |
| A10 | `GET /v1/volumes/NAME` comes from the replicas, and `current` means up to date. | kept |
| A11 | `baton up` on an existing folder brings back the same data and attachments, and `argv` restarts a process. | broken across builds: H36; restarts by argv kept |
| A12 | A grown volume has its new size on a new connection, and zeros there; limits hold. | kept |
| A13 | What INTERFACE.md lists stays as it is. | kept |
| S1 | A snapshot is whole or absent, and no part of a spoiled attempt is left. | kept in part (counts not checked) |
| S2 | Taking one pauses no I/O. One of a single volume needs no host. | kept |
| S3 | A clone is usable at once, starts with its snapshot's data, and outlives the snapshot and its volume. | kept |
| S4 | A revert takes effect at once, and keeps all snapshots and the size. | kept |
| S5 | A snapshot's export is read-only, on any host, and survives the agent's restart. | kept in part (refusal of writes not judged) |
| S6 | `since` marks every block written or trimmed between the two snapshots. | kept |
| S7 | A backup is named only when whole and flushed; a chain restores the snapshot; mismatched chains are refused. | not checked |
| S8 | Snapshots can be deleted in any order, free their space, and outlive their volume. | kept in part (freed space not checked) |
| O1 | Drain, restart and undrain, SIGTERM, and restarts of controllers and agents cause no error; `drain` refuses if a majority would be lost. | kept |
| O2 | `node remove` moves every replica, of a live or a dead node, and never drops the last copy of a write. | kept |
| O3 | An old replica is erased only once the three placed are current; replicas leave a node that is over 90%, and don't flap. | kept in part (flapping, 90% not checked) |
| O4 | Drives can be added, drained and removed while the node serves; someone else's data is refused and untouched. | kept in part (foreign data not checked) |
| O5 | A salvage says first what would be lost, takes the best copy, and never merges or erases another history unasked; one answered 503 happens within 3 s or never. | not checked beyond W13 |
| O6 | An empty or old catalog is noticed; meanwhile calls get 503, nothing is erased and I/O goes on; a rebuild recovers all that O lists. | broken: the rebuild gets 503 during H27, and during the accepted wait |
| O7 | No id or generation is used twice. | kept in part (generations, epochs) |
| O8 | With three controllers, losing one stops no call for long. | kept |
| O9 | Members can be upgraded in any order and rolled back until finalised; a build refuses what is outside its range and changes nothing. | broken: H36 |
| O10 | `status`, metrics and alerts name what is wrong. | not judged; advice misleads in H36 and H17 |
| O11 | QEMU and libvirt migrate by the documented recipes, and the script's exit code says where the guest is. | not checked |
| O12 | Cinder's connections keep B9 and C3 for all of an instance's volumes, as the table in OS says; closed ones get 409. | not checked |
| O13 | A block device holds its I/O while the agent is down, resends within 3 s, returns under the same link, and fails once fenced. | not checked |
| X1 | Someone with no certificate or token can do nothing; a guest can do nothing beyond its disks. | kept in part (wrong token, junk on ports) |
| X2 | A host reaches only the volumes and snapshots granted to it, can't write once fenced, and can't pose as another member. | not checked |
| X3 | A read token changes nothing; each change is logged with its holder's name. | not checked |
| X4 | A join token is good for one name, its roles, one key each, and its time. | not checked |
| X5 | A revoked member is shut out for good, across restarts, with or without a controller. | not checked |
| X6 | Renewal, an overdue certificate and replacing the authority stop no I/O. | not checked |
| X7 | Only `socket_group` can open exports, and it can't read the agent's key; keys never leave their folder. | not checked |
