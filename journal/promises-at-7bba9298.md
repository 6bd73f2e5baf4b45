# The 134 promises, against a record of 7bba9298

**Status:** true of 7bba9298, and not kept up since.

The verdicts are model-labelled, by a tester who had not written the code. Most of the bugs named here have since been fixed. Other testers' finds of the same day are not counted.

**88 kept** (26 checked only in part), **43 broken** (10 by a new find; 17 only by a listed bug that was not shown again here), **3 not checked.**

- **Requests:** 97 runs; 3,170,781 NBD requests; 257,354 checked API calls; 658 operators' commands; 79,567 steps of lineage;
  2,822 moves, 1,499 aborts, 2,025 snapshots and 403 backups or promotions judged.
- **Faults:** 8,232: 3379 down, 1659 cut, 1588 paused, 381 reboot, 298 tool paused, 282 hollow, 257 lost catalog, 144 tool killed, 116 sick drive, 116 clock jump, 6 wrong name, 4 no room, 1 delayed drives, 1 lossy.
  "Hollow" is an old, empty or rotten disk or folder, or a node that is being given up. A "tool" is a worker or a follower. Many pauses lasted 50 ms.
- **Listed bugs:** "(run)" marks those shown again. Of the 33 known cases of 0.2.0, 32 now pass, and H99's fails; their controls were not run.
- **Nodes that stay down:** not seen in 5 runs of `hollow-pause…`, which aim at it, nor elsewhere. Two random runs flagged one, and both nodes had been
  expelled by a `node remove` of the random operator that ended before its `undrain`. That may be what the earlier tester saw.
- **Doctored records:** 98 fail as they should: the judge's, and one for each rule of `more.py`. `estate`, `lineage` and `op-…` check as they go, so their answers were falsified
  live, which failed checks of 40 promises. **Not shown to fail:** B10's check, the watch for exits, and the other checks of `estate` and `op-…`.
- **Limits:** at most 7 nodes, data in memory, one to three seeds of each scenario. 13 runs that the checker's own mistakes spoiled are not counted.
  The checker is not in this repository. "Checks" counts assertions beside the judge, which goes over every request of the VMs.

|Id|Verdict|By what, or why|Checks|
|---|---|---|---|
|B1|kept|judge: no acknowledgement beside two absent replicas; disks emptied||
|B2|kept|judge: linearizable blocks, and a read-back with each node drained|1764|
|B3|kept|judge: owners in order, one owner a generation||
|B4|kept|judge: zombies after each move||
|B5|kept|judge, and the tenants' exact models. But see L85 under C4|16492|
|B6|kept|judge: one target an epoch. But see L85 under C4||
|B7|broken|**L190**; H160, T7, T9 (run); the other listed T and H184 (not run)||
|B8|broken|**L190**; H160 (run: no answer in over 570 s)||
|B9|broken|K22 (not run: it needs a hostile host). Kept with honest hosts|11854|
|B10|broken|T47 (not run: it needs scale). Kept in `storm`||
|B11|kept|`pileup`: a source sleeps 11 s through a handoff; shorter pauses at random||
|B12|kept|`storm` (9,000 reports), `pileup` (1,800 ownership and republish calls at once)|2400|
|B13|not checked|600 hosts don't fit 4 cores. At 12 hosts and 600 volumes no owner had an error. See L190||
|B14|kept|No wrong data after kills, pauses, cuts or restarts. A paused follower does widen H240||
|B15|broken|L81, L85, L120, L127, L132 (not run). No loss here; `schedules` at version 20|5248|
|C1|kept|`random-lineage-power`, `random-tight-power`, `random-drives-power`, `long-absences-power`||
|C2|kept|`op-rack-destroyed`|22|
|C3|broken|**L190**, with several disks (seen once). Otherwise kept by the judge||
|C4|broken|L85, L120 (not run). Kept for each old and empty disk here||
|C5|kept|`random-odd`, `random-drives`, `op-bad-block`|3|
|C6|kept|judge: each snapshot fits one instant||
|C7|kept|judge and tenants: read again after faults|13204|
|C8|broken|H191 (run). `random-clocks` moved wall clocks by up to a day: no wrong data, and one backup refused as documented||
|C9|broken|H184, T45 (not run). Kept in `no-witness`||
|C10|kept|`op-reboots`, `op-insight`||
|C11|broken|W217 (run). No other error without its cause|8246|
|C12|kept|judge||
|C13|kept|judge||
|C14|kept|judge||
|C15|kept|judge, tenants||
|C16|broken|W217 (run); W155, W200 (not shown)||
|C17|broken|H160, W217 (run). Kept in `full-restarts`||
|C18|kept|`switch-without-majority`: only the unconfirmed switch waits. T22 was not tried||
|C19|broken|T47 (not run). Kept in `one-of-two-drives-hangs`||
|C20|broken|H99 (run). Every random run healed, and no node stayed down||
|C21|kept|`random-drives`, `random-drives-power`||
|C22|kept|No exit or panic; the volumes that hang are under B8|144|
|A1|kept|`op-odds`; sectors, FUA, trims, block status|4|
|A2|kept|judge; also with agents' folders old or empty (`…-agents`)||
|A3|kept|judge, estate|2183|
|A4|broken|W164 (not run). Kept by the judge, estate and `connections`|12105|
|A5|kept|judge, estate, `connections`|6819|
|A6|kept|judge, `connections`: the calls succeed under faults; their 10 s is not timed|1189|
|A7|kept|judge's races; estate|2361|
|A8|broken|**W240**, **W241**, **H241**, **W242**|229991|
|A9|broken|**L190**: a running guest's volume can be deleted. Otherwise kept|37474|
|A10|kept|judge||
|A11|kept|`op-up-again`; `argv` in every run|3|
|A12|kept|estate, `op-insight`|24637|
|A13|kept|0.2.0's checker ran with no change for the interface||
|S1|broken|**W240**|8393|
|S2|kept|judge||
|S3|kept|lineage, estate|2602|
|S4|kept|lineage, estate|25301|
|S5|kept|estate|2475|
|S6|kept|lineage||
|S7|kept|`op-images`; W122's case passes|2|
|S8|broken|H89 (not run). Kept in lineage, `op-room`|1|
|O1|broken|W215, W216 (run). Kept in `op-rolling`|28|
|O2|broken|H99 (run, for a lost node; it covers removals too). Kept in `churn`, `op-rolling`|34|
|O3|kept|In part: no loss in `op-rack-destroyed`, `random-reshape`, `churn`. Not the 90% rule, nor the half hour||
|O4|broken|H94 (not run). Kept in `op-rest`, `random-drives`|4|
|O5|kept|In part: `op-rest`. Not a choice of copies, nor a late one|2|
|O6|broken|**W241**, **L190**, **H241**, **W242**; H96, L81 (not run)|28774|
|O7|kept|estate, across rebuilds|5010|
|O8|kept|`op-controllers`|60|
|O9|kept|`op-upgrade` (0.1.0), `random-mixed` (0.2.0, among faults), `finalise-hung` (the refusal)|4|
|O10|broken|H160 (run: `why` blames the network); W215 (run)|19|
|O11|kept|In part: `real-guest`, ten tries of QEMU's recipe among faults. Not libvirt, nor the script|32|
|O12|broken|**L190**, **W242**. Kept in `connections` while the catalog survives|34226|
|O13|not checked|This kernel has no nbd||
|X1|kept|In part: every route with a wrong token. Not the members' ports|88|
|X2|broken|K22 (not run: it needs a hostile host)||
|X3|kept|`op-access`|54|
|X4|kept|`op-access`|6|
|X5|kept|`op-access`. But see K23 under D27|4|
|X6|kept|In part: `op-authority…`. No overdue certificate|31|
|X7|kept|In part: `host-odds`, as the group and as another user. Not that keys never leave their folder|14|
|N1|kept|`op-rack-destroyed`, `long-absences…`, `churn…`||
|N2|kept|`no-room-removal`|3|
|N3|kept|`op-rolling`|32|
|N4|kept|`op-reboots`|1|
|N5|broken|L85, L120 (not run). Kept for each old disk here||
|N6|kept|`op-reboots`, `no-witness`, `--reboots`; held to 10 s, not to 2|1|
|N7|kept|`op-reboots`|4|
|N8|broken|H160 (run); H28 (not run)||
|N9|kept|`op-bad-block`|2|
|N10|kept|In part: `op-bad-block`. Not a drive that recovers|4|
|N11|kept|estate: late guarded calls, and callers that hang up|6948|
|N12|broken|H96, K23 (not run). Kept in estate, `schedules`|6177|
|N13|kept|In part: a changed token ends invitations. No machine took another's name|1|
|N15|kept|In part: held moves; slots; a real guest's disks. Not the script||
|N16|kept|In part: unsafe images, private exports. No interruption|10|
|N17|not checked|This kernel has no nbd||
|N18|kept|In part: `finalise-hung`. No full disk, and no hostile host|2|
|N19|kept|`host-odds`: frozen guests ask for 4.8 GiB|5|
|U1|kept|In part: 10 commands of 0.1.0, and 12 of 0.2.0|22|
|U2|kept|In part: drives, catalogs, agents and snapshots of both releases; a backup and a schedule of 0.2.0. No remnant|2|
|U3|kept|`op-upgrade`, `random-mixed`|9|
|P9|kept|judge; `connections`; L75's case passes. But see L190's lead|2455|
|D1|kept|judge: restored backups fit one instant. Not the bytes read||
|D2|kept|In part: restores beside pruning and faults, in a folder. No bucket. See L132 under B15||
|D3|kept|In part: a changed object, not a missing one|1|
|D4|kept|`op-images`, `standbys`|8|
|D5|broken|H191 (run); W174 (not run). Workers that are paused and stopped go on in `standbys`|20|
|D6|broken|**H240**, **H241**; L127, W200 (not shown). No promoted data was wrong or changed|653|
|D7|kept|`op-room`; lineage|1|
|D8|broken|W215, W216 (run); W150 (not run)|7|
|D9|broken|H132 (run). Kept in `op-expel`, `churn-votes`|22|
|D10|broken|H99 (run)|1|
|D11|broken|H160 (run: `why` blames the network). Kept in `op-insight`, `no-room-removal`|8|
|D12|broken|T46, T60 (not run). Kept in `op-expel`, `long-absences…`|2|
|D13|kept|`op-reboots`|1|
|D14|kept|In part: `op-rest`. Not beside a living majority. See W216|3|
|D15|broken|**L190**: a VM notices. Otherwise kept|240|
|D16|kept|In part: `--beside`, and moves under load. Not restores or standbys|2963|
|D17|broken|H160 (run). Disconnects and deletions are kept|29|
|D18|broken|By D21 (H156, not run)||
|D19|kept|In part: only W125's case, which passes||
|D20|kept|estate|3458|
|D21|broken|H156 (not run). The cases of L76 and H105 pass||
|D22|kept|In part: no plaintext on nodes. Not `--luks` itself, clones or restores|1|
|D23|kept|In part: `host-odds`, a controller's name that changes in a private hosts file. Not etcd's, nor a slow resolver|2|
|D24|kept|`op-images`; the cases of W121 to W123 pass|7|
|D25|broken|T45, H145 (not run). Kept for idle sources, `switch` and `finish`|2559|
|D26|kept|In part: no plaintext, and no restore without the key. Not the bytes fetched|3|
|D27|broken|K23 (not run). Kept in `op-access`, `churn-catalog`|49|
|D28|kept|In part: a volume's metrics equal the record. No browser|1|
|D29|broken|H143 (run); H146, W164 (not shown). See L190|1115|
|D30|kept|In part: `noisy`, one CPU for all nodes, a light VM's p99 under 0.5 s. Not bulk reads|1|
|D31|kept|In part: codes 2, 3 and 4, and a URL as a path|2|
|D32|kept|In part: estate; a `begin` given up in `op-odds`. Not the week|2577|
|D33|kept|In part: exports are exact. No mirror||
|D34|kept|`bench-breach`: exit 1 for a stall of 13 s, 0 without, and no data left. No wrong data was planted||
