# What the fixes cost

## Status

Current. It compares f5624b6, before the [fixes of bugs](README.md#bugs), with b8ce54a, and [then with e2a3a61](#after-the-last-fixes), which lacks only H73's.

## Speed

**The fixes cost about a tenth of the IOPS for each busy core, and about 12 ms more of stall when a node is killed.** Both builds ran in turns on a quiet machine of 32 cores, three times each, with the same workload files.
The runs are in order, and the worst is in bold.

| | f5624b6 | b8ce54a | Medians' ratio |
| --- | --- | --- | --- |
| The drain on disk: IOPS for each busy core | 2,384, **2,360**, 2,457 | 2,113, **2,038**, 2,075 | 0.87 |
| Write p99, ms | **939**, 218, 637 | **942**, 63, 6.3 | Not shown |
| The drain in memory: IOPS for each busy core | **2,095**, 2,249, 2,222 | **1,983**, 2,021, 2,030 | 0.91 |
| Write p99, ms | **4.92**, 1.99, 2.71 | **3.75**, 3.52, 3.46 | 1.3, within the earlier build's range |
| Write p50, ms | **0.76**, 0.71, 0.74 | **0.85**, 0.82, 0.82 | 1.11 |
| `node-crash.toml` in memory: longest stall, ms | **31**, 23, 20 | **40**, 36, 33 | 1.5 |
| `rack-silent.toml` in memory: longest stall, ms | 269, 268, **271** | 271, 269, **273** | 1.01 |

None of the 24 runs had a violation, an error or a failure. No target moved in a drain. In the other runs only the targets of the nodes that were hit moved, once each.

The p99 on disk is mostly [that disk's slow spells](the-write-cache.md), and says little of either build. In those runs the longest stall was 4.5 s before the fixes, and 2.2 s after.
We did not look for where the CPU has gone. The [keyed sums](bugs/L7-blocks-with-like-sums.md) are the likeliest cause.
Machines of this kind differ too: an earlier one gave d0f959b 2,700 to 2,900 IOPS for each core in memory. So compare only figures that were taken in turns.

Each checkout was built with `cargo build --release --locked -p baton`, and this was one turn. It takes six minutes, and the drain needs 45 GB.

```sh
mkdir -p out; rm -f out/*; : > out/summary
for run in drain:. drain:/dev/shm node-crash:/dev/shm rack-silent:/dev/shm; do
  w=${run%:*}; d=${run#*:}/bench-data; mkdir -p $d; rm -f out/r.json
  timeout -k 10 220 target/release/baton bench workloads/$w.toml --dir $d --json out/r.json > out/log 2>&1
  code=$?; rm -rf $d
  python3 -c '
import json, sys
r = json.load(open("out/r.json"))
print(*sys.argv[1:], "p50_us", r["write_us"]["p50"], "p99_us", r["write_us"]["p99"],
      "iops", r["achieved_iops"], "per_core", r["iops_per_busy_core"], "stall_ms", r["stall_ms"]["max"],
      "changes", r["target_changes"], "most", r["max_target_changes"],
      "held", sum(t["held"] for t in r["targets"].values() if t["changed"]),
      "from", [n for n, t in r["targets"].items() if t["changed"]], "hit", [e["on"] for e in r["events"] if e["event"] in ("kill", "pause")],
      "errors", r["errors"], "violations", len(r["violations"]), str(r["violations"])[:150], "failures", str(r["failures"])[:100])
' $run exit $code >> out/summary 2>/dev/null || { echo $run exit $code; tail -c 300 out/log; } >> out/summary
done
cat out/summary
```

## After the last fixes

The same, on another machine of that kind. Each figure is the median of three runs, with the worst in bold.

| | f5624b6 | e2a3a61 |
| --- | --- | --- |
| The drain on disk: IOPS for each busy core | 2,301, **2,240** | 2,107, **2,046** |
| Write p99, ms | 736, **1,351** | 2,320, **3,387** |
| The drain in memory: IOPS for each busy core | 2,131, **1,979** | 1,925, **1,903** |
| Write p99, ms | 2.90, **5.44** | 3.41, **3.57** |
| `node-crash.toml` in memory: longest stall, ms | 25, **36** | 35, **35** |
| `rack-silent.toml` in memory: longest stall, ms | 271, **272** | 271, **272** |

No run had a violation, an error or a stray change of target. **The p99 on disk was three times as long this time,** and the longest stall there was 7.2 s against 4.4 s.
Its ranges overlap, at 8 to 1,351 ms and 561 to 3,387 ms, and the first comparison went the other way. So these runs neither show a cost there, nor rule one out.

## By id

This is each fix's main cost, from its own file, which has the rest. Few were measured. Some of these bugs are fixed only in part, and are among the [known issues](../docs/KNOWN-ISSUES.md).
Many fixes also changed a format or a message. Together those make version 18, to which a cluster of 17 [can't be upgraded](../CHANGELOG.md).

| Fixes | Cost |
| --- | --- |
| **Waits** | |
| L1, L3, W11 | A reboot beside an absent node holds I/O until its return or `trust-disks`. |
| L4, L9, L10, L11, H41 | Moves, removals, write-offs wait for whole copies (hours, behind a verification). |
| L5, L26, L38, L54, L56 | A stalled fill needs a write-off. |
| L6, W15, H11 | Reads of lost blocks wait for absent copies. |
| L12, L17, L28, L39, L44, L47, H12, H13, H14 | More starts, write-offs and removals need an operator; `cores` at most 254. |
| H55, H67, L57 | H28, H57 and H65 are open again. |
| H17 | After 3 s, cut-off replicas from before a salvage serve (W13). |
| K6 | Starts wait up to 2 s. |
| H7, H8, H16, T26 | Slower failed elections and transfers, holds of up to 6 s. |
| L35, W12, W34, K9, H3, H4, H5, H6, H9, H10, H15, H22, H31, H35, H52, T20 | Waits in rare faults, mostly of seconds. |
| T5, T8, T25, T27, T30 | Pacing slows a starved host's quick disks; far hosts detour 2 to 7 s later. |
| T2, T4, T6, T7, T18 | Some faults are noticed later; a wrong MTU is a cut; small writes 2.0 s, not 0.9, on slow narrow drives. |
| L33, T29 | Longer blackout; post-copy writes wait for a controller. |
| W51 | A full block device holds writes. |
| **Refusals** | |
| L8, L14, L15, W2, W17, W58, W62, K20, H19 | More 503s and 409s. |
| W1 | No migration after an incomplete rebuild that may lack a disk. |
| W5 | An unknown volume stops calls until a rebuild. |
| L55, L58, H73 | Such a rebuild waits for the absent node, or needs a flag. |
| W9, W45, W48, W67 | More drains are refused. |
| L22, W13, W72, W76, W77 | Salvages need a flag more often. |
| L34, W20, W31, W35, W50, K1 | More images, domains, backups, runs and drains fail or are refused. |
| L42, W4, W18, W22, W23, W40, W74, T14 | More ends need somebody to look. |
| W54, K4, K7, K10, K14, K16, K21, H40, H62, H66, T28 | Stricter keys, tokens and joins; no HTTP/2. |
| L20 | 23 disks by QEMU's recipe, not 28. |
| K13 | Two projects' volumes don't switch as one. |
| **CPU, room and the like** | |
| L7 | Two or three hashes of each block written, one of each read. |
| L32 | Backup of an empty 4 TiB: 8 s, not 0.6. |
| L25, L43, L49, L50, L51, L52, W16, W39, W64 | More reads or flushes. |
| L2, L41, L53, K17, H1, H29, H50, T16 | More room is kept, so writes wait or are refused sooner. |
| H2, H48, T15 | `capacity` can be exceeded; no warning of a quota. |
| H49, H60 | A full node's copy is part-built. |
| L13, W10, H33, T1, T3, T21 | Memory, up to 16 MiB a stuck disk or shard. |
| L16, L19, L24, L36, L40, L45, L48, W14, H46 | Leftovers; a rebuild may undo a deletion. |
| H23, T13 | A blocked log drops lines, audit too. |
| H56 | An unsaved roster leaves part of L51 open. |
| H54 | W66 is open. |
| W21, K8 | `since` may mark unchanged zeros. |
| W49 | Cinder's migrated volumes are thick. |
| L46, W6, W19, W26, W28, W32, W57, W63, W75, L59, K2, H24 | Small changes in answers and names. |
| W27, H18, H32, H51, T12, T19 | More traffic in the fault. |
| L18, W3, W8, W24, W33, W46, W59, K3, K11, K19, H20, H21, H30, H44, H47, H68, T10, T11 | A few more calls or seconds. |
| L23, L27, L29, L30, L31, L37, W7, W25, W37, W42, W43, W47, W60, W61, W65, W69, K15, H27, H28, H36, H69 | A format or protocol change. |
| **Nothing, or no fix** | |
| L21, W29, W30, W36, W38, W41, W44, W52, W55, W56, W68, W70, W71, W73, K5, K12, K18, H25, H34, H38, H39, H42, H43, H45, H53, H59, H61, H64, H70, W78, W80, T23, T31, T32 | No cost known. |
| W53, W66, W79, H57, H58, H63, H65, H71, T9, T17, T22, T24 | No fix, so no cost. |
