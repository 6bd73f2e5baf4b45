# Each promise, as the outside check found it before 0.2.0

**Status:** true of the candidate for 0.2.0, and not kept up since.

A release build of 5148fe5b, the candidate for 0.2.0, had 54 runs on real processes, two clusters at a time, each run once and with a new seed.
They add up to over 41 minutes of faults under load, with 2.6 million requests, 2,284 faults, 2,231 moves and 842 aborts.

**No run lost an acknowledged write, or got a wrong answer.** One broke the 10 s: it was aimed at T9, a [known issue](../docs/KNOWN-ISSUES.md).

"Kept" means that no run on that build showed the promise broken. Known issues that no run was aimed at still break theirs.
No run had a real guest, libvirt or Cinder, and the nodes' data was in memory.
That build had [W118](bugs/W118-an-old-answer-vouched-for-a-new-repair.md), which these runs did not find. Its fix (5aad6092) and a change to the pace of long reads (7825cc3c) came later.

## Method

The check was written from the documents and the binary, by models that wrote none of Baton, and shares no code with it. Scripted VMs stamp every block, and record each request and answer.
Meanwhile processes are killed, paused, rebooted and cut off. Drives fail, hang and forget unflushed writes, and disks and catalogs are emptied or put back in time.
Each block's history must be linearizable, through a final read-back. The 10 s count only while the agent runs and two replicas are in reach.
A restored backup, a promoted standby and a salvaged volume must each fit one instant of that history.

The judge was itself checked in three ways:

- It fails each of 30 doctored records, for the right promise.
- On 60,000 small random histories it was compared with a search through every order. It flagged no sound one, and missed 4 of 31,051 unsound ones. All four have trims, whose zeros name no writer.
- Two further runs had faults planted: clones changed off the record, and an old backup passed off as a new one. It caught both.

## New in 0.2.0

| Id | Promise | Result |
| --- | --- | --- |
| P9 | If a migration leaves a guest running at both ends, a copy that lacks a write acknowledged to the source gets no write applied. A dead client's held write is dropped. | kept: 317 held moves. When both ends of an idle VM wrote at once, the source won 156 times and the destination 157, never both. 111 dead clients |
| D1 | A backup is all of a VM's disks at one instant, even while it migrates. After the first, only changed blocks are read. | kept: 327 backups, to a folder and a bucket, with and without a key |
| D2 | Each listed backup restores by itself. One that is cut short is not listed. Deleting in any order, and pruning beside backups and restores, harm none. | kept: 303 restores were judged, with commands and the bucket's server killed. Amid faults, 34 more exited with 7 (no answer yet), and one found its backup gone |
| D3 | A changed or missing object is never restored: the commands exit with 2, and make no volume. The next backup reads missing data again. | kept |
| D4 | One snapshot of a VM stays on the cluster for its next backup. | kept |
| D5 | Workers make the scheduled backups, and a dead worker's job passes on. Overdue backups are reported. | kept for workers; the report was not checked |
| D6 | A promoted standby is its last whole backup. A half-done update is undone, and the follower changes nothing afterwards. | kept: 26 promotions, of which 9 undid an update |
| D7 | Clones share their image. | kept, also after each node was rebuilt |
| D8 | A rack drain's window holds rebuilds off. `can-stop` and a second drain refuse what would lose a majority. | kept |
| D9 | `node expel` ends the wait for a failed voter, and loses nothing if the other is whole. It revokes only with `--revoke`. | kept, for a running node and a dead one |
| D10 | Copies never take guests' room, and `status` says what waits for it. Four racks under 65% full can rebuild a lost one. | kept at 60% and 76% full |
| D11 | `top` names the busiest volumes, `why` gives a disk's cause, and `capacity` foresees a loss. | kept for a limited disk, and for those two losses |
| D12 | A reboot beside a node that has been away for 30 s needs no operator. | kept |
| D13 | With `trust_flushes`, a power cut that kills a node needs no operator, and loses nothing on honest drives. | kept |
| D14 | A salvage makes a new volume, and every promise holds for both. The old one keeps its owner and its writes, and the remnant stays. | kept: four salvages, with crashes during the fill, and beside a living majority |
| D15 | A rebuild of the catalog needs every node that is not expelled. | kept |
| D16 | `volume move --beside` moves a nearly empty disk while it serves. | kept: 37 moves amid faults |
| D17 | A full node takes overwrites that need no room. Writes before an orderly disconnect are finished. A deletion needs a majority. | not checked; kept on 66e93650 |
| D18 | `host evacuate`, serials, growth under a guest, LUKS, names in DNS and the import formats work as the guides say. | not checked |

## The goals

| Id | Promise | Result |
| --- | --- | --- |
| B1 | A write is acknowledged only when a majority of replicas have it. | kept, as far as destroying one copy shows |
| B2 | An acknowledged write survives any single node's crash and any target failover. | kept |
| B3 | A volume has at most one owning host at any instant. | kept |
| B4 | Once a new owner's first write is acknowledged, no earlier owner's write is ever applied. | kept |
| B5 | A read reflects every write acknowledged before it was issued, on any host. | kept |
| B6 | A volume has at most one serving target at a time. | kept |
| B7 | In a failover or handoff, I/O stalls, or is refused as retryable, for at most 10 s. | **broken by T9:** 17.7 s, in the run aimed at it. Otherwise the longest stall was 6.7 s. The two waits in the known issues break it too, and the other open T bugs were not aimed at |
| B8 | I/O is never silently dropped. | kept. Those two waits held I/O until the check gave the documented command |
| B9 | An aborted migration leaves ownership with the source, and loses no acknowledged write. | kept |
| B10 | A failed target is replaced once, atomically, and all hosts go to that one; a storm of path reports or a 3 s glitch causes no flapping. | kept |
| B11 | A source that pauses 10 s with writes in flight, and wakes after the handoff, changes nothing. | kept: four pauses of 11 s across a handoff |
| B12 | Thousands of republish and ownership requests in one second don't starve I/O. | kept: 9,000 path reports, and 1,800 calls of 300 moves at once |
| B13 | A disk stays attached, on both hosts, while its VM moves; at 600 hosts, 40,000 volumes of 20 to 500 GB and 3,000 moves an hour. | kept for moves; the fleet's size was not checked (at most six nodes and three hosts) |

## The contract

| Id | Promise | Result |
| --- | --- | --- |
| C1 | An acknowledged write has been flushed by a majority, and survives power loss on any or all nodes. | kept, on simulated drives that forget unflushed writes |
| C2 | Those copies are on two nodes, and in two racks if the volume is placed in three, at every step of a move or rebuild. | kept: racks were wiped during removals |
| C3 | A VM's disks switch together or not at all: once the destination has a write acknowledged on any, the source can write to none. | kept |
| C4 | A node back with an old or empty disk catches up before it votes or answers. | kept |
| C5 | Damaged data is repaired while one good copy is left, else refused; it is never served. | kept |
| C6 | A snapshot is all its volumes at one instant between the call and its answer, even during a migration. | kept |
| C7 | A snapshot never changes, and is as durable as a write. | kept |
| C8 | No promise rests on a clock. | kept for pauses; clock jumps were not checked |
| C9 | No I/O, failover or switch needs a controller, unless the switch waits for `switch` or `finish`. | kept |
| C10 | With fewer than two replicas I/O is held with no error, goes on when one returns, and `status` says why. | kept; the words of `status` were not judged |
| C11 | The only errors are EPERM, ENOSPC, EIO and EINVAL, each for its stated cause. | kept |
| C12 | A write is atomic for each aligned 4 KiB block. | kept |
| C13 | A failed or unanswered write never lands later than its error, nor after a later owner's or a restarted agent's first request. | kept |
| C14 | EPERM to a request of one piece (at most 256 KiB, within 1 MiB, whole blocks) means that it did not land. | kept |
| C15 | Trimmed, zeroed and never-written space reads as zeros. | kept |
| C16 | A node has room until 92% full, and one volume may have all of that. | kept: no ENOSPC at 91% full, over eight volumes |
| C17 | On full nodes, reads, TRIM and migrations go on, and writes resume by themselves when there is room. | kept, with one node full and one dead. H28 was not aimed at |
| C18 | A disk whose VM's switch is confirmed depends on its own replicas alone; before that, reads go on. | kept for reads; T9 is under B7, and T22 was not aimed at |
| C19 | A replica that is sick or slow is left behind, and its targets move once. | kept for stalls; changes of target were not counted |
| C20 | It heals with no operator: a returned node catches up, a lost one is rebuilt after the grace time, a lost drive is rebuilt. | kept, but for those two waits |
| C21 | Drives that fail, hang or go missing on all of a volume's nodes, and return intact, cost no data; nothing unreadable is overwritten before a write-off. | kept |
| C22 | No process dies, hangs or halts a volume by itself. | kept |

## Exports and the API

| Id | Promise | Result |
| --- | --- | --- |
| A1 | Any 512-byte-aligned request of up to 32 MiB works, as do FLUSH, FUA, TRIM, WRITE_ZEROES, block status and several connections. | kept |
| A2 | An export is ready when the call answers, and its URI stays valid when its agent restarts, with no controller. | kept |
| A3 | An export is bound to one generation for life; each attachment and migration gets new paths. | kept |
| A4 | A write from an earlier owner or an aborted destination gets EPERM or, once detached, a closed connection. | kept |
| A5 | Once the source has let go, or with no hold, the destination's first write is the switch. Its reads before that move nothing. | kept |
| A6 | `switch` and `finish` move ownership without the source's help, even a dead one. | kept |
| A7 | A migration has one winner: abort answers 409 `already_switched` if too late, and `switch` and `finish` 409 if aborted. | kept |
| A8 | Every call is safe to repeat, and errors have the stated shape and statuses. | kept |
| A9 | Conflicts are refused with 409: a second attachment or migration, another size, deleting or reverting what is attached, deleting what is exported. | kept |
| A10 | `GET /v1/volumes/NAME` comes from the replicas, and `current` means up to date. | kept |
| A11 | `baton up` on an existing folder brings back the same data and attachments, and `argv` restarts a process. | kept |
| A12 | A grown volume has its new size on a new connection, and zeros there; limits hold. | kept: growth under moves and faults, and a limit of IOPS |
| A13 | The agreed commands, calls and fields stay as they are. | kept: 315 checks of its calls, statuses and fields. The changelog lists what differs from 0.1.0 |

## Snapshots and clones

| Id | Promise | Result |
| --- | --- | --- |
| S1 | A snapshot is whole or absent, and no part of a spoiled attempt is left. | kept |
| S2 | Taking one pauses no I/O. One of a single volume needs no host. | kept |
| S3 | A clone is usable at once, starts with its snapshot's data, and outlives the snapshot and its volume. | kept |
| S4 | A revert takes effect at once, and keeps all snapshots and the size. | kept |
| S5 | A snapshot's export is read-only, on any host, and survives the agent's restart. | kept |
| S6 | `since` marks every block written or trimmed between the two snapshots. | kept |
| S7 | A backup is named only when whole and flushed; a chain restores the snapshot; mismatched chains are refused. | kept for killed backups and restored chains; mismatched chains were not checked |
| S8 | Snapshots can be deleted in any order, free their space, and outlive their volume. | kept: every node returned to 0 bytes. H89 was not aimed at |

## Operations

| Id | Promise | Result |
| --- | --- | --- |
| O1 | Drain, restart and undrain, SIGTERM, and restarts of controllers and agents cause no error; `drain` refuses if a majority would be lost. | kept |
| O2 | `node remove` moves every replica, of a live or a dead node, and never drops the last copy of a write. | kept |
| O3 | An old replica is erased only once the three placed are current; replicas leave a node that is over 90%, and don't flap. | kept for loss; moves off a full node, and flapping, were not checked |
| O4 | Drives can be added, drained and removed while the node serves; someone else's data is refused and untouched. | kept for adding and draining folders; the rest was not checked |
| O5 | A salvage says first what would be lost, and never merges or erases another copy unasked. | kept; the words of its plan were not judged |
| O6 | An empty or old catalog is noticed; meanwhile calls get 503, nothing is erased and I/O goes on; a rebuild recovers all that the guide lists. | kept for what the VMs went on using; no inventory was compared |
| O7 | No id or generation is used twice. | kept for generations; ids were not checked |
| O8 | With three controllers, losing one stops no call for long. | kept, but calls were only held to 90 s |
| O9 | Members can be upgraded in any order and rolled back until finalised; a build refuses what is outside its range and changes nothing. | kept from d2047c4: forward, back, forward and finalised, amid faults and power cuts. It then refused an agent's folder, and changed nothing |
| O10 | `status`, metrics and alerts name what is wrong. | kept for degraded volumes and room in `status`; metrics and alerts were not checked |
| O11 | QEMU and libvirt migrate by the documented recipes, and the script's exit code says where the guest is. | not checked |
| O12 | Cinder's connections keep B9 and C3 for all of an instance's volumes, as the guide says; closed ones get 409. | not checked |
| O13 | A block device holds its I/O while the agent is down, resends within 3 s, returns under the same link, and fails once fenced. | not checked |
| N1 | I/O is served while a node or a rack is lost; the rebuild does no harm. | kept |
| N2 | A removal that lacks room says so, and waits. | not checked |
| N3 | `undrain` waits until the node has caught up. | not checked |
| N4 | An empty drive in place of a dead one ends the wait after a reboot. | not checked |
| N5 | One old disk loses nothing, however far it goes back. | kept |
| N6 | A reboot costs a second or two with both peers up, and a restart no such wait. The wait ends when the absent node returns. | kept |
| N7 | `trust-disks` lets all waiting volumes go on with their VMs attached, and loses nothing on honest disks. | kept |
| N8 | A full node can commit. | kept; H28 was not aimed at |
| N9 | No copy is erased for one that is not whole; `volume write-off` only tells, without its flag. | not checked |
| N10 | A block that no replica in reach has holds up only its own reads; it is readable again once its drive recovers. | not checked |
| N11 | Calls with `if_id`, `if_revision` or `if_generation` do nothing when late (409); no change begins once the caller has gone. | kept for `if_revision` and `if_generation`; the rest was not checked |
| N12 | A confirmed deletion or revocation outlives a rebuild of the catalog. | not checked; H96 breaks it in simulation |
| N13 | A replaced machine's old keys are shut out; a changed token ends its invitations. | not checked |
| N15 | `hold_writes` keeps a destination from taking the disks; each disk keeps its PCI address; the script never copies a volume. | kept for `hold_writes`; the rest was not checked |
| N16 | An import refuses unsafe images, and deletes its volume if interrupted; exports and backups are private; a backup replaces no file. | not checked |
| N17 | A block device holds writes while its volume is full. | not checked |
| N18 | A host can't raise the cluster's version; finalising waits for no full or hung disk. | not checked |
| N19 | The bounds on an agent's memory, and on a shard's unsent answers. | not checked |

## Security

| Id | Promise | Result |
| --- | --- | --- |
| X1 | Someone with no certificate or token can do nothing; a guest can do nothing beyond its disks. | kept for one call with a wrong token; the rest was not checked |
| X2 | A host reaches only the volumes and snapshots granted to it, can't write once fenced, and can't pose as another member. | kept for fenced hosts; the rest was not checked |
| X3 | A read token changes nothing; each change is logged with its holder's name. | kept for one call; the log was not checked |
| X4 | A join token is good for one name, its roles, one key each, and its time. | not checked |
| X5 | A revoked member is shut out for good, across restarts, with or without a controller. | not checked |
| X6 | Renewal, an overdue certificate and replacing the authority stop no I/O. | kept for a new authority amid faults; the rest was not checked |
| X7 | Only `socket_group` can open exports, and it can't read the agent's key; keys never leave their folder. | not checked |

## Earlier builds

No judged run of these lost a write or read wrong data.

| Build | Runs | Requests | Faults | Flagged |
| --- | --- | --- | --- | --- |
| Before 66e93650 | 250 | 4.8 million | | H82: a salvaged volume's third replica was placed on a dead node. W107: `status` advised starting a revoked node. H80: the old volume hung after a salvage |
| 66e93650 | 91 | 1.7 million | 2,200 | H80, whose run could not be judged; [W113](bugs/W113-a-beginning-given-up.md); T9; the wait after a reboot; ENOSPC on cramped nodes, whose cause was not verified |
| 1f588bc5 | 47 | 1.5 million | 1,326 | `expel` revoked a running node that lacked one drive |
| 71a097d4 | 53 | 1.3 million | 1,162 | The same |
| b66d51c7 | 40 | 1.4 million | 832 | None |
| 4c050ba8 | 22 | | 452 | None |
| 333ef9ef, 640575b1 | 66 | 2.6 million | 1,927 | T9. In trials of the new scenarios, `standby promote` was refused in 2 of 25 races with its follower; 515448ae fixed that |

This file at 6075e298 has the tables of 66e93650, whose check covered more of deletions, revocations and Cinder's calls.

## What went wrong in the check

- **A final read-back that could not connect passed in silence.** The judge now flags any written block that was not read after its disk's last change.
- **Two scenarios asked too little.** One took any error for a drain's refusal, and the other did not judge sharing after a rebuild. Both are stricter now.
- **Four runs on 333ef9ef were flagged by errors in the new scenarios.** Two expected 409 from `can-stop`, which answers 200 with `can_stop: false`. One gave a VM more than 32 disks.
  One spent all its retries of a backup within 0.1 s, while the controller was down.
