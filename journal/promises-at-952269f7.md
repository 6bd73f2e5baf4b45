# The 134 promises, against a record of 952269f7

**Status:** true of 952269f7, and not kept up since.

The verdicts are model-labelled, by a tester who had not written the code. Other finds of the same day are not counted.

**91 kept** (31 checked only in part) and **43 broken** (17 shown on this build; 26 only by a listed bug that was not run). X2 was not checked at all.

## Method

Scripted VMs and tenants used real processes, among faults. A judge went over every request of the VMs: each block's history, the order of owners, errors and waits. Tenants and operators compared their answers with exact models.

- **Requests:** 91 runs; 2,101,407 requests to disks; 70,641 checked API calls; 2,222 moves, 1,322 aborts, 1,458 snapshots and 134 backups or promotions judged.
- **Faults:** 5,818: 1,922 down, 1,827 cut, 1,175 paused, 368 reboot, 121 sick drive, 106 hollow, 73 no room, 72 tool paused, 60 lost catalog, 45 clock jump, 30 tool killed, 6 delayed drives, 6 wrong name, 4 starved, 2 narrow, 1 lossy.
  "Hollow" is an old, empty or rotten disk or folder. A "tool" is a worker or a follower. Many faults lasted under a second.
- **New this time:** block devices, on Linux 6.1 in QEMU; the target fleet's scale; nodes of uneven size that fill; file systems that another program fills; `NO_HOLE` under limits; flapping links; several lasting cuts at once.
- **Earlier bugs:** 26 cases were run, without their controls. The 17 of fixed bugs pass, and the 9 of open ones still fail.
- **Doctored records:** 120 fail as they should, among them one for each new rule. The checks that tenants and operators make as they go were not doctored again.
- **Limits:** data in memory, a handful of nodes, a busy machine, and one to three seeds of each scenario. Two runs that the checker spoiled are not counted. The checker is not in this repository.

## New finds

- [H347](bugs/H347-held-writes-use-up-a-devices-tags.md): On a full cluster, 128 held writes stop a block device's reads and trims. One write of 32 MiB is enough.
- [W327](bugs/W327-a-refused-revert-takes-effect.md): A revert that overlaps its volume's deletion gets 404, though it took effect. A snapshot taken meanwhile has the reverted data.
- [H321](bugs/H321-a-forgotten-device-never-fails.md): A fenced block device hangs and keeps its link, if its agent has lost its data folder.

## Verdicts

"Run" says whether the promise was tried on this build. "Yes, not the bug" means that it was kept in these runs, and that the verdict rests on the known issues.
"Checks" counts assertions beside the judge's.

|Id|Verdict|Run|By what, or why|Checks|
|---|---|---|---|---|
|B1|kept|yes|The judge: no acknowledgement beside two absent replicas; disks emptied||
|B2|kept|yes|The judge, and a read-back with each node drained|456|
|B3|kept|yes|The judge||
|B4|kept|yes|The judge: zombies after each move||
|B5|kept|yes|The judge, and the tenants' exact models. See L171 under C4|4166|
|B6|kept|yes|The judge||
|B7|broken|yes|**H347**; T7, T9, T80, H215, H217. Not run: the other listed stalls, H216, H260||
|B8|broken|yes|**H321**; H215||
|B9|broken|yes, not the bug|K22 needs a hostile host, before finalising|1692|
|B10|broken|yes, not the bug|T88. Kept in `storm`||
|B11|kept|yes|`pileup`: a source sleeps 11 s through a handoff||
|B12|kept|yes|`storm`, `pileup`|2400|
|B13|kept|in part|`fernhollow…`: 600 hosts, 15,000 VMs and 40,000 volumes on 6 nodes. 320 moves, two a second, through a glitch, a crash, an emptied disk and a reboot of every node. Most VMs were idle and their volumes empty|15210|
|B14|kept|yes|No wrong data after kills, pauses, cuts or restarts||
|B15|broken|yes, not the bug|L81, L127, L132, L171. See **W327**|1891|
|C1|kept|yes|`random-…-power`, `long-absences-power`||
|C2|kept|yes|`op-rack-destroyed`|8|
|C3|broken|yes, not the bug|K22||
|C4|broken|yes, not the bug|L171, seen only in simulation||
|C5|broken|yes, not the bug|H256. Kept in `random-odd`, `op-bad-block`|3|
|C6|broken|yes|**W327**. Every other snapshot fitted one instant||
|C7|kept|yes|Snapshots read again after faults|4366|
|C8|broken|yes|H191. `random-clocks` gave no wrong data||
|C9|broken|yes, not the bug|H260, T45. Kept in `no-witness`||
|C10|kept|yes|`op-reboots`, `op-insight`||
|C11|broken|yes, not the bug|H256, W225|2083|
|C12|kept|yes|The judge||
|C13|kept|yes|The judge||
|C14|kept|yes|The judge||
|C15|kept|yes|The judge; `…-zeros` adds `NO_HOLE` under changing limits||
|C16|broken|yes, not the bug|W225. Kept in `random-tight-power`|1|
|C17|broken|yes|**H347**; H215. Trims of part of a block get ENOSPC, as LIMITS.md allows. Writes resumed in `uneven…` and `squeezed…`|1|
|C18|broken|yes, not the bug|T22. In `switch-without-majority` only the unconfirmed switch waited||
|C19|broken|yes, not the bug|T88. Kept in `gray…`, `flapping`, `one-of-two-drives-hangs`||
|C20|broken|yes|H259, H265. Not run: H255, H257. Every random run healed||
|C21|kept|yes|`random-drives…`||
|C22|broken|yes, not the bug|H28. No exit or panic; hangs are under B8|30|
|A1|kept|yes|`op-odds`; `…-far` works at the end of 16 TiB|4|
|A2|kept|yes|The judge; `estate-crashes-agents`||
|A3|kept|yes|The judge; `estate…`|612|
|A4|broken|yes|**H321**. Kept on sockets|1900|
|A5|kept|yes|The judge; `estate…`, `connections…`|1450|
|A6|kept|in part|The calls succeed under faults. Their 10 s is not timed|184|
|A7|kept|yes|The judge; `estate…`|565|
|A8|broken|yes|**W327**|60905|
|A9|kept|yes|`estate…`, `connections…`|12030|
|A10|kept|yes|The judge||
|A11|kept|yes|`op-up-again`|3|
|A12|kept|yes|`estate…`|7957|
|A13|kept|yes|The last checker ran with no change for the interface||
|S1|kept|yes|`estate…`; W240's case passes|2725|
|S2|kept|yes|The judge||
|S3|broken|yes, not the bug|H256. Kept in `…-heirs`, whose clones overwrite whole MiB of their images|768|
|S4|kept|yes|The tenants' models|8222|
|S5|kept|yes|`estate…`|689|
|S6|kept|yes|The tenants' models||
|S7|kept|yes|`op-images`|2|
|S8|kept|yes|The tenants' models; `op-room`|1|
|O1|broken|yes, not the bug|W231, before finalising. Kept in `op-rolling`|43|
|O2|broken|yes|H259. Kept in `churn…`, `op-rolling`|10|
|O3|kept|in part|No loss in `op-rack-destroyed`, `churn…`. Not the rule of 90%, nor the half hour||
|O4|broken|yes, not the bug|H94, H255. Kept in `op-rest`|4|
|O5|kept|in part|`op-rest`, `salvage-heirs`; it takes the newer of two copies. Not a late one|13|
|O6|broken|yes, not the bug|L81, W5. Kept in `…-catalog`, and with 40,000 volumes, whose rebuild took 13 s|7132|
|O7|kept|yes|`estate…`, across rebuilds|1307|
|O8|kept|yes|`op-controllers`|60|
|O9|kept|yes|`op-upgrade`, `random-mixed`, `finalise-hung`|4|
|O10|broken|yes, not the bug|W174, W231. See **H321**|14|
|O11|kept|in part|`real-guest`: QEMU's recipe among faults. Not libvirt, nor the script|32|
|O12|kept|yes|`connections…`; the cases of L190 and W242 pass|5222|
|O13|broken|yes|**H321**. In `devices…` no owner had an error, and writes were resent within 3 s. No host rebooted|8|
|X1|kept|in part|Every route with a wrong token. Not the members' ports|88|
|X2|broken|no|K22. It needs a hostile host||
|X3|kept|yes|`op-access`|54|
|X4|kept|yes|`op-access`|6|
|X5|broken|yes|K31. Kept in `op-access`|4|
|X6|kept|in part|`op-authority-catalog`. No overdue certificate|7|
|X7|kept|in part|`host-odds`. Not that keys never leave their folder|14|
|N1|kept|yes|`op-rack-destroyed`, `long-absences…`, `churn…`||
|N2|kept|yes|`no-room-removal`|3|
|N3|kept|yes|`op-rolling`|32|
|N4|kept|yes|`op-reboots`. See T80 under N6|1|
|N5|broken|yes, not the bug|L171, seen only in simulation||
|N6|broken|yes|T80, H215. Kept in `op-reboots`, held to 10 s and not to 2|1|
|N7|kept|yes|`op-reboots`|4|
|N8|broken|yes, not the bug|H28, T100. Kept in `uneven…`, `squeezed…`||
|N9|kept|yes|`op-bad-block`|2|
|N10|kept|in part|`op-bad-block`. Not a drive that recovers|4|
|N11|kept|yes|`estate…`|1802|
|N12|broken|yes|K31. Not run: K30|1588|
|N13|kept|in part|A changed token ends invitations. Not a replaced machine's keys|1|
|N15|kept|in part|Held moves, and slots. Not the script||
|N16|kept|in part|Unsafe images; private exports; imports ended by SIGINT, SIGTERM and SIGHUP. Not every kind of file|13|
|N17|kept|yes|`devices-full`: 140 writes were held, some through the agent's crash, and all succeeded. But see **H347**|4|
|N18|kept|in part|`finalise-hung`. No full disk, and no hostile host|2|
|N19|kept|yes|`host-odds`|5|
|U1|kept|in part|Some commands of 0.1.0 and of 0.2.0|22|
|U2|kept|in part|Drives, catalogs, agents and snapshots of both releases. No remnant|2|
|U3|kept|yes|`op-upgrade`, `random-mixed`|5|
|P9|kept|yes|The judge; `connections…`; L75's case passes|364|
|D1|kept|in part|Restored backups fit one instant. Not the bytes read||
|D2|kept|in part|Restores beside pruning and faults, in a folder. No bucket||
|D3|kept|yes|A changed object, and a missing one, which the next backup sends again|7|
|D4|kept|yes|`op-images`, `standbys…`|5|
|D5|broken|yes|H191. Not run: W174|8|
|D6|broken|yes, not the bug|L127, W225. Kept in `standbys…`; the cases of H240 and H241 pass|214|
|D7|kept|yes|`op-room`; the tenants' models|1|
|D8|broken|yes, not the bug|W231, before finalising. Kept in `op-rolling`|7|
|D9|broken|yes, not the bug|L171. Kept in `op-expel`, `churn…`|5|
|D10|broken|yes|H259. H99's case passes|1|
|D11|kept|yes|`op-insight`, `no-room-removal`|8|
|D12|broken|yes, not the bug|T60. Kept in `op-expel`, `long-absences…`|2|
|D13|kept|yes|`op-reboots`|1|
|D14|kept|in part|`op-rest`; `salvage-heirs`, of overwritten clones of a deleted image. Not beside a living majority|23|
|D15|kept|yes|`…-catalog`, `fernhollow-harsh`|50|
|D16|kept|in part|`--beside`, and moves under load. Not restores or standbys|989|
|D17|broken|yes|**H347**; W237|30|
|D18|kept|in part|As D19 to D24||
|D19|kept|in part|Only W125's case, which passes||
|D20|kept|yes|`estate…`|859|
|D21|kept|in part|Only the cases of L76 and of H105's Ctrl-C, which pass||
|D22|kept|in part|No plaintext on nodes. Not `--luks` itself, clones or restores|1|
|D23|kept|in part|A controller's name that changes. Not etcd's, nor a slow resolver|2|
|D24|kept|yes|`op-images`; the cases of W121 to W123 pass|7|
|D25|broken|yes, not the bug|T45, H145, H260. Kept for idle sources, `switch` and `finish`. No libvirt|490|
|D26|kept|in part|No plaintext, and no restore without the key. Not the bytes fetched|3|
|D27|broken|yes|K31, H246. Not run: K30|9|
|D28|kept|in part|A volume's metrics equal the record. No browser|1|
|D29|broken|yes, not the bug|H143, H145, H146. Its calls were made, but not by Cinder|180|
|D30|kept|in part|`noisy`. Not bulk reads|1|
|D31|kept|in part|Some exit codes, and a URL as a path|2|
|D32|kept|in part|A `begin` that is given up. Not the week|614|
|D33|kept|in part|Exports are exact. No mirror||
|D34|kept|in part|It exits 1 for a long stall, and 0 without. No wrong data was planted||
