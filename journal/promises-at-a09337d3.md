# The 134 promises, against a record of a09337d3

**Status:** true of a09337d3, and not kept up since.

The verdicts are model-labelled, by a tester who had not written the code. Other finds of the same day are not counted. [The release's checks](release-0.3.0.md#promises) say what has changed since.

**81 kept** (32 checked only in part), **52 broken** (11 seen on this build; 41 only by a listed bug or limit that was not run), and **1 not checked**. Of the broken, O13 and X2 were not tried at all.

## Method

Scripted VMs and tenants used real processes, among faults. A judge went over every request of the VMs: each block's history, the order of owners, errors and waits. Tenants compared their answers with exact models. Short probes tried the other promises.

- **Records:** 73 runs; 3,580,754 requests to disks; 105,532 steps of tenants; 3,630 moves, 2,161 aborts, 2,287 snapshots and 321 backups judged.
- **Faults:** 3,888: kills, pauses, cuts, power cuts, sick drives, old and empty disks, full nodes and lost catalogs. Many lasted under a second.
- **Probes:** 21, with 445 assertions. The 33 cases of 0.2.0's bugs all pass; their controls were not run.
- **Doctored records:** 41 fail as they should, and 3 sound ones pass. Nine guard the judge's exception for a source that aborts by writing (B9). It now excuses only a source that could have let go, and was needed 45 times.
- **The checker's own mistakes:** two runs failed by them (A2, B1), and passed when judged again with the mistake mended. A third took the refusal of clones on cramped nodes (507) for a breach of C7; it did not record how full they were. Six that it could not start are not counted.
- **Limits:** data in memory, at most six nodes, a busy machine, and one to three seeds of each scenario. No block devices, clock jumps, buckets or Cinder. The checker is not in this repository.

## New finds

- T165: A node whose only drive has died keeps its vote. So a reboot of another node, a minute later, stops their volumes.
- H445: One full node, or one hung drive, bars a volume's second revert, and so a standby's promotion.
- H446: A clone that is made while a node is down can't be reverted meanwhile, even once that node is revoked.
- W400: A rebuild of the catalog calls a running node absent if its drive is dead, and nothing names the drive.

## Leads

- Once, a block that had read wrong on all three nodes still got EIO 40 s after one copy was right again. Repair looks again only once a minute.
- With one of three nodes full, no volume can be created or restored (507). With that node dead, it can.
- A reboot just after another node's revocation held I/O for the 42 s that were watched. That is within the listed 30 s, but a revoked node can't return.

## Verdicts

"Listed" means that the verdict rests on the known issues. Names in `code` are the checker's scenarios and probes.

|Id|Verdict|By what, or why|
|---|---|---|
|B1|kept|The judge: no acknowledgement beside two absent replicas, and no loss after a disk is emptied. `reboots`|
|B2|kept|The judge, and a read-back with each node drained|
|B3|kept|The judge|
|B4|kept|The judge: zombies write on after each move|
|B5|kept|The judge, and the tenants' exact models|
|B6|kept|The judge|
|B7|broken, seen|**T165**; T150 in `demotion`; T9 in `switch-without-majority`; a reboot beside an absent voter in `reboots`. Listed: the other stalls, H215 to H217, H260, H347|
|B8|broken, listed|H215, H216, H321, H400. Every recorded request was answered, or its connection closed|
|B9|broken, listed|K22. Kept in every recorded abort, also where the source aborted by writing|
|B10|broken, listed|T88. Kept in `storm`|
|B11|kept|`zombie-and-pileup`: a source sleeps 11 s through a handoff|
|B12|kept|`storm`: 9,000 reports. `zombie-and-pileup`: 2,000 calls by 250 callers at once|
|B13|kept, in part|The judge: no error to an owner in a move. Not the target fleet's scale: at most 3 hosts and 310 volumes|
|B14|kept|The judge: no wrong data after kills, pauses, cuts or restarts|
|B15|broken, listed|L81, L127, L132, L233, L235, L271, L277, L290, L291. Nothing was lost in these runs|
|C1|kept|`…-power`: drives that forget unflushed writes, on all nodes at once|
|C2|kept|`rack-destroyed`: a rack's disks are emptied during a removal|
|C3|broken, listed|K22. Kept by the judge|
|C4|broken, listed|No id: the exceptions in LIMITS.md, such as a machine that goes back with its memory. Kept with old and empty disks in `random-…`|
|C5|broken, listed|W271, W340, H256, H257. Kept in `bad-block`, `random-drives…`; but see the leads|
|C6|kept|The judge: each snapshot fits one instant|
|C7|kept|The judge and the tenants: snapshots are read again after faults|
|C8|broken, listed|K44, L290, L291, W371. Kept through pauses. No clock was moved|
|C9|broken, seen|T150 in `demotion`. Listed: H260, T45, T80, T120. Kept in `no-witness`, `up-again`|
|C10|broken, listed|H215; and a replica that returns with no vote. Kept in `reboots`|
|C11|broken, listed|W225, W271, W317, W319, H256. Kept by the judge, and in `api`|
|C12|kept|The judge|
|C13|kept|The judge|
|C14|kept|The judge|
|C15|kept|The judge and the tenants|
|C16|broken, listed|W225, W319, W329. Kept in `room`, `nearly-full-restarts`|
|C17|broken, seen|W315 in `full-and-dead`. Listed: H215, H347, T100. Otherwise kept in `full-…`, `room`|
|C18|broken, listed|T22. In `switch-without-majority` only the unconfirmed switch waited|
|C19|broken, seen|**H445**, **T165**. Listed: T88. Kept in `one-of-two-drives-hangs`, `hung-node…`|
|C20|broken, listed|H257, H259, H280, H372, H373, H380, H401, H402. Every random run healed|
|C21|kept|`random-drives…`, `hung-node…`|
|C22|broken, listed|H28, H283. No exit or panic without a fault in any run|
|A1|kept|`api`: 32 MiB at a sector's offset. The judge: sectors, FUA, flushes, trims, zeroings, two connections. The tenants: block status|
|A2|kept|The judge; `up-again`, with no controller|
|A3|kept|The judge|
|A4|broken, listed|H321. Kept on sockets, by the judge and in `api`|
|A5|kept|The judge|
|A6|kept|`api`, timed, with a dead source. The judge, untimed, under faults|
|A7|kept|The judge; `api`|
|A8|kept|`api`; the VMs and tenants repeat their calls under faults. The lasting 503s are under S4|
|A9|kept|`api`: all six conflicts|
|A10|kept|The judge: no owner or epoch went back. `rolling`|
|A11|kept|`up-again`; every restart uses `argv`|
|A12|kept|`api`; the tenants|
|A13|kept|The checker of 0.2.0 ran with no change for the interface|
|S1|kept, in part|`last-writes`: one attempt with no majority, and counts of zero afterwards. Every snapshot that the judge read was whole. Counts were not read after random faults|
|S2|kept|The judge; `api`, with the agent down|
|S3|broken, listed|H256. Kept by the tenants, and in `room`|
|S4|broken, seen|**H446**, **H445**. Every revert that was accepted gave the right data|
|S5|kept|`api`|
|S6|kept|The tenants|
|S7|kept, in part|`images`: a chain restores, and a damaged one exits with 2. Not a cut or swapped one|
|S8|kept|The tenants; `room`|
|O1|broken, listed|W231, H302. Kept in `rolling`|
|O2|broken, listed|H259. Kept in `rolling`, `rack-destroyed`|
|O3|kept, in part|No loss in `rack-destroyed`. Not the rule of 90%, nor the half hour|
|O4|broken, listed|H94, H286. Kept in `rolling`|
|O5|kept, in part|`salvage`: it tells first, and a repeat harms no later write. Not the choice among copies|
|O6|broken, listed|L81, W280, W353, T150. Kept in `…-catalog`, `access`, `schedules`|
|O7|kept|`access`: ids after a rebuild. The judge: generations and paths|
|O8|kept|`controllers`: each of three is killed, and paused|
|O9|broken, listed|W329. Kept in `upgrade`, `mixed…`|
|O10|broken, seen|**W400**. Listed: W174, W231. Kept in `reboots`, `room`, `schedules`|
|O11|kept, in part|`evacuate-and-grow`: real guests, libvirt and the script's codes 0 and 1. Not QEMU's bare recipe|
|O12|broken, listed|L235. Kept in `connections…`, `stale-connections`|
|O13|broken, listed|H321. Not run: this kernel has no NBD driver|
|X1|broken, seen|K50: `api` read a volume's metrics with no token. Every route of the API but `/joins` was tried with a wrong token, and refused it|
|X2|broken, listed|K22. Not run: it needs a hostile host|
|X3|kept, in part|`access`: every changing route refuses a read token. The log was read for one change only|
|X4|broken, listed|K44. Kept in `access`|
|X5|broken, listed|K30, K41, K42. Kept for a host in `access`|
|X6|kept, in part|`access`: the authority is replaced under writes. No overdue certificate|
|X7|kept, in part|`access`: another user opens no export, and reads no key. Not a member of `socket_group`|
|N1|kept|`rack-destroyed`, `long-absences-6`, `rolling`|
|N2|kept|`room`|
|N3|kept|`rolling`|
|N4|broken, listed|T80, T115. Kept in `reboots`|
|N5|broken, listed|No id: as C4. Kept in `random-…`, `old-follower-slightly-agent`|
|N6|broken, seen|**T165**, where both peers are up. Listed: T80, H215. Kept in `reboots`, held to 5 s|
|N7|broken, listed|T126. Kept in `reboots`|
|N8|broken, listed|H28, H382, T100. Kept in `room`, `full-…`|
|N9|kept, in part|`bad-block`: `write-off` without its flag only tells. Not a move of an incomplete volume|
|N10|kept|`bad-block`; but see the leads|
|N11|broken, listed|W294, L271. Kept in `api`|
|N12|broken, listed|K30. Kept in `access`|
|N13|kept, in part|`access`: a replaced host's old key. Not a changed token|
|N15|kept, in part|The judge, for holds. Not PCI addresses, nor the script's copying|
|N16|kept, in part|`images`: an unsafe image, private exports, no file replaced. Not an interrupted import|
|N17|not checked|This kernel has no NBD driver, and no guest kernel was booted|
|N18|kept, in part|`finalise-hung`. No full disk, and no hostile host|
|N19|kept, in part|`neighbours`: the agent's own count of its requests' bytes. Not a shard's|
|U1|kept, in part|`upgrade`: ten commands of each older release|
|U2|kept, in part|`upgrade`: drives, catalogs, agents, snapshots and backups of both releases. No remnant|
|U3|kept|`upgrade`, `mixed…`|
|P9|broken, listed|L235, on block devices. Kept by the judge, and in `stale-connections`|
|D1|kept|The judge: restored backups fit one instant. `backups`: the bytes read|
|D2|broken, listed|L233, L290, L291, W370. Kept by the judge and in `backups`, in a folder|
|D3|kept|`backups`: a changed object, and a missing one|
|D4|kept|`backups`|
|D5|broken, listed|L81, W174, H301. Kept in `schedules`, where no worker died within a job|
|D6|broken, seen|**H445**. Listed: L127, L277, W225, W371. Kept in `standbys`|
|D7|kept|`room`; the tenants|
|D8|broken, listed|W231. Kept in `rolling`|
|D9|kept, in part|`expulsion`, under load. Only with `--revoke`|
|D10|broken, listed|H259, H373. Kept in `room`, and H74's case passes|
|D11|kept, in part|`api`: `top`, and one cause of `why`. `capacity` in `rolling`, `room`|
|D12|broken, seen|**T165**; T150. Listed: T60, H372. Kept in `demotion` with a controller, and in `long-absences…`|
|D13|kept|`reboots`|
|D14|kept, in part|`salvage`. Not beside a living majority|
|D15|broken, seen|**W400**. Kept in `access`, `…-catalog`|
|D16|kept, in part|`rolling`: `--beside`, and the move of a detached disk. `standbys`. Not Cinder or restores|
|D17|broken, listed|W237, W317, H347. Kept in `full-overwrites`, `full-faults`, `last-writes`|
|D18|kept, in part|As D19 to D24|
|D19|kept, in part|`evacuate-and-grow`: codes 0 and 7. Not Ctrl-C|
|D20|kept|`api`|
|D21|kept, in part|`evacuate-and-grow`, with `--domain`. Not a growth that completes by itself|
|D22|kept, in part|`images`: no plaintext on a node, and a clone opens with `--luks`. Not moves or backups|
|D23|kept, in part|Only that a config takes a name. No name was changed|
|D24|kept|`images`: six formats, three archives, a backing file, and `--snapshots`|
|D25|broken, listed|T45, H145, H260. Kept by the judge, and with libvirt in H104's case|
|D26|kept, in part|`backups`: no plaintext, and no restore without the key. Not the bytes fetched|
|D27|broken, listed|K30, W352, H303. Kept in `access`|
|D28|kept, in part|`api`: a volume's count of writes, and a search. No browser|
|D29|broken, listed|H143, H145, H146, L235. Its calls were made in `connections…`, but not by Cinder|
|D30|kept, in part|`neighbours`: a light VM waits under 2 s beside three floods. The slowing itself was not measured|
|D31|kept, in part|`api`: three exit codes, and a URL as a path|
|D32|kept, in part|`api`: a repeat of an aborted `begin`. Not the minute, nor the week|
|D33|kept|`images`: exports, and a mirror by a QEMU whose guest was paused|
|D34|kept, in part|`bench`: it exits with 1 for a long stall, and 0 without, and leaves no data. No wrong data was planted|
