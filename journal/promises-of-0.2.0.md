# The 134 promises, against a record of 0.2.0 (2786687e)

**Status:** true of 0.2.0, and not kept up since.

The verdicts are model-labelled, by a tester who had not written the code. Most of the bugs named here have since been fixed.

**74 kept** (18 of them checked only in part), **46 broken** (11 of them only by a known bug that was not shown again here), **14 not checked.**

- **Requests:** 52 runs; 1,326,598 NBD requests; 113,655 API calls by tenants with an exact model; 37,070 steps of lineage;
  1,192 moves, 633 aborts, 900 snapshots and 175 backups judged.
- **Faults:** 2,178: 797 down, 677 paused, 489 cut, 84 reboot, 54 lost catalog, 38 hollow, 30 sick drive, 7 no room, 1 delayed drives, 1 lossy. "Hollow" is an emptied, old or rotten disk. Most pauses lasted 50 ms.
- **Known cases:** 33 were run, without their controls: all show their bug. "(run)" marks those, and T7 and T9, which recheck showed.
- **Limits:** at most 7 nodes, data in memory, mostly one seed of each scenario. "See" names another tester's find, which this tester did not check or count.
- **The checker** is not in this repository. Its new parts, `estate` and `op-…`, check as they go, and have no doctored records.
  B9's exception has four doctored records now, and the judge fails each. "Checks" counts the new code's assertions; the judge goes over every request of the VMs.

|Id|Verdict|By what, or why|Checks|
|---|---|---|---|
|B1|kept|judge: no acknowledgement beside two absent replicas; disks emptied||
|B2|kept|judge: linearizable blocks, and read-back with each node drained|1434|
|B3|kept|judge: owners in order, one owner a generation||
|B4|kept|judge: zombies after each move||
|B5|kept|judge, and estate's exact model|13540|
|B6|kept|judge: one target an epoch||
|B7|broken|**H160**; T7, T9, T44 (run); T5, T6, T8 and the other known T (not run)||
|B8|broken|**H160**: no answer in 213 s, with no fault||
|B9|broken|K22 (not run: it needs a hostile host). Kept by the judge with honest hosts|1|
|B10|broken|T47 (not run: it needs scale). Kept in `storm`: 300 volumes, 9,000 reports||
|B11|kept|judge, with agents paused among the random faults; mostly for under 10 s||
|B12|kept|In part: `storm`; republishing only, not ownership calls||
|B13|not checked|600 hosts don't fit 4 cores. No error to an owner in the moves here. See W161||
|B14|broken|W120 (run): a controller's death gives a wrong backup. No wrong NBD answer under faults||
|B15|broken|L76, L77, L78, L80, L81, L82 (run)||
|C1|kept|`random-lineage-power`: drives forget unflushed writes||
|C2|kept|`op-rack-destroyed`: a rack's disks emptied during a removal|7|
|C3|kept|judge: VMs of 2 and 3 disks||
|C4|broken|L85 (not run). Kept with old and empty disks in `random-odd`, `old-follower-much-agent`||
|C5|kept|`random-odd` (rot), `random-drives`, `op-bad-block`|3|
|C6|kept|judge: each snapshot fits one instant||
|C7|kept|judge and estate: read again after faults|6520|
|C8|not checked|No clock was moved; pauses broke no answer. See W172||
|C9|broken|T45, T29 (not run). Kept in `no-witness`||
|C10|kept|`op-reboots`, `op-insight`: held with no error, and `status` says why||
|C11|broken|W119 (run). No other error without its cause|6770|
|C12|kept|judge: each block names one write||
|C13|kept|judge: each write's latest instant||
|C14|kept|judge: refused writes are never read||
|C15|kept|judge, lineage, estate||
|C16|broken|W119 (run). Kept in `op-room`, `full-restarts`|4|
|C17|broken|**H160**; W119 (run)|4|
|C18|kept|`switch-without-majority`: only the unconfirmed switch waits (T9)||
|C19|broken|T47 (not run). Kept in `one-of-two-drives-hangs`||
|C20|broken|H99 (run); H98 (not run). The random runs all healed||
|C21|broken|L84 (not run); see H130. Kept in `random-drives`||
|C22|kept|No exit or panic in any run; the volumes that hang are under B7 and B8||
|A1|kept|`op-odds` (32 MiB at offset 512); sectors, FUA, trims, two connections, block status|4|
|A2|broken|H108 (run)||
|A3|kept|judge, estate, `old-agent`|1792|
|A4|kept|judge; estate writes to ended exports. But see W160, W162|1374|
|A5|kept|judge; estate reads at open destinations|3294|
|A6|kept|judge: `switch` and `finish` under faults (they succeed; their 10 s is not timed)||
|A7|kept|judge's races; estate|1917|
|A8|broken|**W170**, **W163**. Otherwise kept for repeats, given-up tries, twins and errors' shapes|99438|
|A9|broken|**W163**. Otherwise kept, also in races of 3 to 8 calls|14644|
|A10|kept|judge: no epoch or generation goes back; estate's owners||
|A11|kept|`op-up-again` under load; `argv` in every run|3|
|A12|kept|estate (growth, also in migrations); `op-insight` (a limit, after a restart)|10433|
|A13|kept|One checker ran against 0.1.0 and 0.2.0||
|S1|kept|estate's races; `op-room`|3132|
|S2|kept|judge: no stall or lasting 503 around snapshots||
|S3|kept|lineage, estate|2150|
|S4|kept|lineage, estate|9496|
|S5|kept|estate: writes refused; the same URI after restarts and rebuilds|2211|
|S6|kept|lineage||
|S7|broken|W122 (run). Kept for a plain and a damaged chain in `op-images`|2|
|S8|kept|lineage; `op-room` (space is freed)|4|
|O1|broken|W126, H102 (run). Kept in `op-rolling`|28|
|O2|broken|H99 (run), L83 (not run). Kept in `op-rolling`, alive and dead|4|
|O3|kept|In part: no loss in `op-rack-destroyed`, `random-reshape`. Not the 90% rule, nor the half hour||
|O4|kept|`op-rest`, `random-drives`|4|
|O5|kept|In part: `op-rest` (it tells first; the data is exact). Not a choice of copies, nor a late one|2|
|O6|broken|**W170**; H100, L81 (run)|23241|
|O7|kept|estate, across rebuilds|4094|
|O8|kept|`op-controllers`: each killed, paused or cut off|60|
|O9|kept|`op-upgrade`: 24 random steps up and back. Not the refusal after finalising||
|O10|broken|**W171**, **H160**; W126 (run)|19|
|O11|not checked|No guest was migrated under QEMU or libvirt||
|O12|broken|L75 (run). Kept for idle sources under faults in `op-odds`|302|
|O13|not checked|This kernel has no nbd||
|X1|kept|In part: every route with a wrong token. Not the members' ports|86|
|X2|broken|K22 (not run: it needs a hostile host)||
|X3|kept|`op-access`: every changing route with the read token; the log of two changes|53|
|X4|kept|`op-access`: name, role, second key, time, and after a rebuild|6|
|X5|kept|`op-access`: a revoked host, after a rebuild and with no controller. But see K23|4|
|X6|kept|In part: the authority replaced under faults, on etcd, and with lost catalogs. No overdue certificate|25|
|X7|not checked|Only files' modes were looked at (none is open to others); no `socket_group`|11|
|N1|kept|`op-rack-destroyed`, `long-absences-6`. But see H130||
|N2|not checked|No removal was tried on full nodes||
|N3|kept|`op-rolling`, also with emptied disks|32|
|N4|kept|`op-reboots`|1|
|N5|broken|L85 (not run). Kept for each old disk here||
|N6|kept|`op-reboots`, `op-rolling`, `no-witness`; held to 10 s, not to 2|1|
|N7|broken|H101 (not run: a seed). Kept in `op-reboots`|4|
|N8|broken|**H160**: a trim stalls||
|N9|kept|`op-bad-block`: the removal waits, and `write-off` only tells|2|
|N10|kept|In part: `op-bad-block` reads all other blocks. Not a drive that recovers|4|
|N11|kept|estate: late guarded calls, and callers that hang up|5664|
|N12|broken|W128 (run), H96. Kept in estate|4542|
|N13|kept|In part: a changed token ends invitations (`op-rest`). No machine was replaced|1|
|N15|kept|In part: held moves in the judge; slots in estate. Not the script||
|N16|kept|In part: unsafe images and private exports. No interruption. But see W140|10|
|N17|not checked|This kernel has no nbd||
|N18|not checked|It needs a hostile host; finalising beside a hung disk was not tried||
|N19|not checked|`neighbours-frozen` ran, but its memory was not judged||
|U1|kept|In part: 11 commands of 0.1.0 against 0.2.0; only `volume copies` fails, for a listed reason (`history`)|11|
|U2|kept|In part: drives, catalog, agents and snapshots in `op-upgrade`. No old backup or remnant||
|U3|kept|`op-upgrade`: refused beside an old or absent host|3|
|P9|broken|L75 (run). Kept by the judge for migrations by the API||
|D1|broken|W120 (run). Kept for the backups of the random runs||
|D2|broken|L79 (run)||
|D3|kept|In part: a changed object (`op-images`), not a missing one. But see L90, H121|1|
|D4|kept|`op-images`. But see H125|3|
|D5|broken|L78, L80 (run)||
|D6|broken|L77, H103 (run)||
|D7|kept|`op-room`: 12 clones; lineage|4|
|D8|broken|W126 (run). The window and refusals are kept in `op-rolling`|7|
|D9|broken|L83 (not run); see H131 to -4. Kept in `op-expel`|3|
|D10|broken|W127, H99 (run)||
|D11|kept|In part: `top`, and `why` for 5 causes (a frozen agent gives a true 503). Not `capacity`|7|
|D12|broken|T44 (run). Kept in `op-expel`, `long-absences-6`|2|
|D13|kept|`op-reboots`, with drives that forget nothing|1|
|D14|kept|In part: `op-rest` (new volume, remnant, old attachment). `salvage-beside-majority` is out of date, and was cut short. But see H141|3|
|D15|kept|`op-access`, `estate-rebuilds`|41|
|D16|kept|In part: `--beside`, and moves under load (`op-changes`). Not restores or standbys|2546|
|D17|broken|**H160**: overwrites hang too. Twice in `op-room` one got ENOSPC after 3 s, probably by LIMITS' exception. Disconnects and deletions are kept|33|
|D18|broken|By D19, D21 and D24||
|D19|broken|W125 (run)||
|D20|kept|estate: long names, through moves and rebuilds|2895|
|D21|broken|L76, H105 (run)||
|D22|kept|In part: no plaintext on nodes (`op-odds`). Not `--luks` itself, clones or restores|1|
|D23|not checked|No DNS was set up||
|D24|broken|W121, W122, W123 (run). Seven formats are exact in `op-images`|7|
|D25|broken|H104 (run). Kept for idle sources, `switch` and `finish`|151|
|D26|kept|In part: no plaintext, and no restore without the key. Not the bytes fetched|3|
|D27|broken|K23 (not run). Kept in `op-access`|2|
|D28|not checked|No browser; the metrics were not compared||
|D29|not checked|Cinder was not run. See H140 to -8||
|D30|not checked|Filling a node's CPU means little on this shared machine||
|D31|kept|In part: codes 2, 3 and 4, and a URL as a path|2|
|D32|broken|**W170**. A `begin` is given up as promised (`op-odds`)|2034|
|D33|broken|W124 (run). Raw exports are exact; no mirror was tried||
|D34|not checked|`smoke` exits with 0, but no breach was planted||
