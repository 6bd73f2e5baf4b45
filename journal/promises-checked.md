# Each promise, as the outside check last found it

That was 143 runs of 103 scenarios on real processes, on four busy cores, with 4.2 million requests and 4,057 faults. The build was 682cfb3. "Kept" means that no run showed it broken.
H36 has been fixed since. Testers who read the code found more than this check does: the README's [known issues](../README.md#known-issues) have what is open.

| Id | Promise | Result |
| --- | --- | --- |
| B1 | A write is acknowledged only when a majority of replicas have it. | kept |
| B2 | An acknowledged write survives any single node's crash and any target failover. | kept |
| B3 | A volume has at most one owning host at any instant. | broken: W13 (two hosts write after a salvage); otherwise kept |
| B4 | Once a new owner's first write is acknowledged, no earlier owner's write is ever applied. | broken: W13 (a salvage through the API) |
| B5 | A read reflects every write acknowledged before it was issued, on any host. | kept |
| B6 | A volume has at most one serving target at a time. | kept |
| B7 | In a failover or handoff, I/O stalls, or is refused as retryable, for at most 10 s. | broken: H17 with a reboot (65 s), T5 (39 s), T7 (16 s), T9 (18 s), and the accepted wait. T6, T8, T15 to T18 and H27 were not aimed at |
| B8 | I/O is never silently dropped. | broken: H17 with a reboot (lost-catalog-lost-drive --reboots) |
| B9 | An aborted migration leaves ownership with the source, and loses no acknowledged write. | kept |
| B10 | A failed target is replaced once, atomically, and all hosts go to that one; a storm of path reports or a 3 s glitch causes no flapping. | kept |
| B11 | A source that pauses 10 s with writes in flight, and wakes after the handoff, changes nothing. | kept |
| B12 | Thousands of republish and ownership requests in one second don't starve I/O. | kept |
| B13 | A disk stays attached, on both hosts, while its VM moves; at 600 hosts, 40,000 volumes of 20 to 500 GB and 3,000 moves an hour. | kept at 30 hosts, 3,000 volumes of 20 to 500 GB and 1,129 moves in 40 s (p-many); full scale not checked |
| C1 | An acknowledged write has been flushed by a majority, and survives power loss on any or all nodes. | kept |
| C2 | Those copies are on two nodes, and in two racks if the volume is placed in three, at every step of a move or rebuild. | kept (p-racks: a rack destroyed during moves) |
| C3 | A VM's disks switch together or not at all: once the destination has a write acknowledged on any, the source can write to none. | kept |
| C4 | A node back with an old or empty disk catches up before it votes or answers. | kept |
| C5 | Damaged data is repaired while one good copy is left, else refused; it is never served. | kept |
| C6 | A snapshot is all its volumes at one instant between the call and its answer, even during a migration. | kept |
| C7 | A snapshot never changes, and is as durable as a write. | kept; the flags in random-cramped-rare are clones refused with 507 on full nodes |
| C8 | No promise rests on a clock. | kept for pauses and wall-clock jumps of up to 20 years (p-clocks) |
| C9 | No I/O, failover or switch of a begun migration needs a controller. | kept, but for the accepted wait |
| C10 | With fewer than two replicas I/O is held with no error, goes on when one returns, and `status` says why. | kept (p-trust, p-space); T17 was not aimed at |
| C11 | The only errors are EPERM (another host owns it), ENOSPC (fewer than two replicas have room), EIO (no good copy, or a former owner's write of unknown fate) and EINVAL (malformed, past the end). | broken: W53 (a write past the end gets ENOSPC); otherwise kept |
| C12 | A write is atomic for each aligned 4 KiB block. | kept |
| C13 | A failed or unanswered write never lands later than its error, nor after a later owner's or a restarted agent's first request. | kept |
| C14 | EPERM to a request of one piece (at most 256 KiB, within 1 MiB, whole blocks) means that it did not land. | kept |
| C15 | Trimmed, zeroed and never-written space reads as zeros. | kept |
| C16 | A node has room until 92% full (90% in O), and one volume may have all of that. | kept as narrowed (the logs' reserve): no ENOSPC in nearly-full-91; see the notes below |
| C17 | On full nodes, reads, TRIM and migrations go on, and writes resume by themselves when there is room. | kept |
| C18 | A disk whose VM's switch is confirmed depends on its own replicas alone; before that, reads go on. | kept as narrowed; T9 is under B7 |
| C19 | A replica that is sick or slow is left behind, and its targets move once. | kept |
| C20 | It heals with no operator: a returned node catches up, a lost one is rebuilt after the grace time, a lost drive is rebuilt. | broken: H17 |
| C21 | Drives that fail, hang or go missing on all of a volume's nodes, and return intact, cost no data; nothing unreadable is overwritten before a write-off. | kept |
| C22 | No process dies, hangs or halts a volume by itself. | broken across builds: H36 (upgrade-at-once); otherwise kept |
| A1 | Any 512-byte-aligned request of up to 32 MiB works, as do FLUSH, FUA, TRIM, WRITE_ZEROES, block status and several connections. | kept (one request of 32 MiB each way) |
| A2 | An export is ready when the call answers, and its URI stays valid when its agent restarts, with no controller. | kept |
| A3 | An export is bound to one generation for life; each attachment and migration gets new paths. | kept (p-connections compares paths) |
| A4 | A write from an earlier owner or an aborted destination gets EPERM or, once detached, a closed connection. | kept |
| A5 | The destination's first write is the switch, with no call; its reads before that see the source's writes and move nothing. | kept |
| A6 | `switch` and `finish` move ownership without the source's help, even a dead one. | kept |
| A7 | A migration has one winner: abort answers 409 `already_switched` if too late, and `switch` and `finish` 409 if aborted. | kept |
| A8 | Every call is safe to repeat, and errors have the stated shape and statuses. | kept |
| A9 | Conflicts are refused with 409: a second attachment or migration, another size, deleting or reverting what is attached, deleting what is exported. | kept |
| A10 | `GET /v1/volumes/NAME` comes from the replicas, and `current` means up to date. | kept |
| A11 | `baton up` on an existing folder brings back the same data and attachments, and `argv` restarts a process. | kept (p-up-again); broken across builds: H36 |
| A12 | A grown volume has its new size on a new connection, and zeros there; limits hold. | kept (growth, and an IOPS limit) |
| A13 | The agreed interface (commands, calls and files) stays as it is. | kept |
| S1 | A snapshot is whole or absent, and no part of a spoiled attempt is left. | kept (p-space) |
| S2 | Taking one pauses no I/O. One of a single volume needs no host. | kept |
| S3 | A clone is usable at once, starts with its snapshot's data, and outlives the snapshot and its volume. | kept |
| S4 | A revert takes effect at once, and keeps all snapshots and the size. | kept |
| S5 | A snapshot's export is read-only, on any host, and survives the agent's restart. | kept (p-space) |
| S6 | `since` marks every block written or trimmed between the two snapshots. | kept |
| S7 | A backup is named only when whole and flushed; a chain restores the snapshot; mismatched chains are refused. | kept (p-backups), but the flush of a file was not checked |
| S8 | Snapshots can be deleted in any order, free their space, and outlive their volume. | kept (p-space); H39 was not aimed at |
| O1 | Drain, restart and undrain, SIGTERM, and restarts of controllers and agents cause no error; `drain` refuses if a majority would be lost. | kept |
| O2 | `node remove` moves every replica, of a live or a dead node, and never drops the last copy of a write. | kept |
| O3 | An old replica is erased only once the three placed are current; replicas leave a node that is over 90%, and don't flap. | kept (p-over-90, p-over-90-alone, p-racks); returns were watched for 30 s only |
| O4 | Drives can be added, drained and removed while the node serves; someone else's data is refused and untouched. | kept (p-foreign, random-drives); folders only, no block devices |
| O5 | A salvage says first what would be lost, takes the best copy, and never merges or erases another history unasked; one answered 503 happens within 3 s or never. | kept (p-salvage), but for W13 |
| O6 | An empty or old catalog is noticed; meanwhile calls get 503, nothing is erased and I/O goes on; a rebuild recovers all that O lists. | broken: the rebuild gets 503 during the accepted wait, and during H17 with a reboot |
| O7 | No id or generation is used twice. | kept (generations, epochs, and volumes' ids across rebuilds) |
| O8 | With three controllers, losing one stops no call for long. | kept |
| O9 | Members can be upgraded in any order and rolled back until finalised; a build refuses what is outside its range and changes nothing. | broken: H36. Refusal of versions 17 and 99 kept (p-foreign); rolling between two releases not checked |
| O10 | `status`, metrics and alerts name what is wrong. | status kept for 1 to 3 nodes down and the accepted wait; its advice misleads in H17; metrics and alerts not checked |
| O11 | QEMU and libvirt migrate by the documented recipes, and the script's exit code says where the guest is. | kept for QEMU (p-qemu); libvirt and its script not checked (the script is in the source) |
| O12 | Cinder's connections keep B9 and C3 for all of an instance's volumes, as the table in OS says; closed ones get 409. | kept through the API (p-connections); the Cinder driver not checked |
| O13 | A block device holds its I/O while the agent is down, resends within 3 s, returns under the same link, and fails once fenced. | not checked: this kernel has no nbd |
| X1 | Someone with no certificate or token can do nothing; a guest can do nothing beyond its disks. | kept (p-tokens: 62 routes with wrong tokens; api: junk on ports); a hostile guest not checked |
| X2 | A host reaches only the volumes and snapshots granted to it, can't write once fenced, and can't pose as another member. | kept in part (p-revoke: an agent refuses another's key or folder); a host that forges messages not checked |
| X3 | A read token changes nothing; each change is logged with its holder's name. | kept (p-tokens: every route; the log for 4 kinds of change) |
| X4 | A join token is good for one name, its roles, one key each, and its time. | kept (p-tokens) |
| X5 | A revoked member is shut out for good, across restarts, with or without a controller. | kept (p-revoke: a host and a node); a controller not checked |
| X6 | Renewal, an overdue certificate and replacing the authority stop no I/O. | kept (p-keys) |
| X7 | Only `socket_group` can open exports, and it can't read the agent's key; keys never leave their folder. | kept for sockets and keys' modes (p-tokens) |
