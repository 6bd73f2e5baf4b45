# The checks of release 0.4.0

## Status

Current. A tester who wrote none of the product ran these on real processes, with their data in memory, on a shared machine of 32 cores. Each run has one seed. The verdicts on failed runs are model-labelled.

## What is promised, and what judges it

The ids are those of [the 134 promises](promises-of-0.2.0.md), which all still stand. *The second judge* is the checker of that entry, which is not in this repository. Nor are *the cases*: one script for each bug that earlier trials found.

| Judged by | Promises |
| --- | --- |
| [`check/`](../check/README.md) | B2 to B11, B14, C3 to C7, C9 to C15, C17, C19, C20, C22, P9, A2 to A7, A12, S1, S3, S5, S6, O2, O6, O7, X6, N1, N8 and D15. In part: B1, B15, A1, A8, A10, S2, S8, O1, O10 and D25 |
| Also the second judge, in the scenarios below | C1 (drives that forget unflushed writes), C21, N5, N6, O8, S4, D1, D2 and D12 |
| One case each, or the project's own tests alone | The rest: scale (B12, B13), security (X), upgrades (U), Cinder, imports, standbys, schedules and the operator's reports |

These promises are new or changed since 0.3.0:

| Promise | Judged by |
| --- | --- |
| A volume in three zones survives the loss of one | `check --zones`. Older volumes' spreading: the second judge |
| A vhost-user-blk disk keeps P1 to P9, holds what NBD refuses, and outlives its agent | `check/`, **from now on.** Not its guest's memory in a migration, nor several queues |
| An agent hands over every connection and request | `check/`, **from now on** |
| A size is any number of sectors | `check/`, **from now on** |
| On full nodes every trim goes on, even under a snapshot, and snapshots lose nothing | `check --heavy`, **from now on** |
| A read waits for the writes that an earlier guest left | The second judge |
| Beside one full node and one that is away, a write waits for up to 30 s | `check --heavy` excuses it, but does not bound it |
| Busy targets move within seconds, and filling nodes are relieved at once | Only their answers meanwhile are judged, and that they don't move twice |
| A restore gives the right VM, whole; parity mends rot; unfinished volumes are barred | The cases, and [the stories](backup-stories.md) |
| A restored controller or node is found out; copies are read before one is given up | The cases in part, and the project's own tests |
| Kubernetes, `move-in`, libvirt's hook, `host resume`, shared upkeep, the metrics token | The project's own tests alone |

## What was wrong with the check

- **`destroy-zone-in-move` mostly came too early.** It struck up to 0.3 s after a removal was asked for. In the one removal that was timed, replicas began to move after 1 s. It now waits for the first.
- **`drain-zone` passed if the drain was refused.** It now repeats the call, and waits until the zone has no target.
- **Its rule that targets don't flap was older than this release's balancing.** That failed three runs below. [The new rule](replaced-tests.md) is looser by one logged handover.

## At ea70865d

### The check

| Options | Load average | Faults | Requests | Migrations; held | Longest stall | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `--zones --nodes 7`, 5 minutes, seed 401, as it was | 100 to 140 | 39 | 361,642 | 1,173; 291 | 1.4 s | Passed |
| 5 minutes, seed 402, as it was | 140 | 34 | 372,755 | 1,120; 277 | 1.6 s | **Failed:** four changes of target |
| `--zones --nodes 7`, six kinds of fault, 3 minutes, seed 403 | 130 | 21 | 217,199 | 873; 222 | 1.9 s | Passed |
| `--heavy`, 6 minutes, seed 404 | 125 to 60 | 12 | 2,661,540 | 3,046; 718 | 9.6 s | **Failed:** three changes of target |
| `--vms 4 --vhost-vms 4`, 9 minutes, seed 405 | 125 to 80 | 65 | 613,210 | 2,355; 575 | 2.2 s | **Failed:** three changes of target |
| `--heavy`, other faults, the new rule, 6 minutes, seed 406 | 60 | 26 | 2,246,929 | 2,482; 624 | 4.8 s | Passed |
| `--zones --nodes 7`, with the faults of `--heavy` that fill nothing, 7 minutes, seed 407 | 55 to 110 | 31 | 706,126 | 2,614; 625 | 3.5 s | **Failed:** [T880](bugs/T880-a-drain-hands-targets-to-a-sick-node.md), which is new |

No answer was wrong in any. Each of the ten changes in seeds 402, 404 and 405 was a handover. The controller's log has nine as transfers of a busy target, and one as a move off a node that was over 60% full.
One went to a node that had been the volume's target two minutes before, and whose replica had been rebuilt since. The guide says half an hour. The 9.6 s came while two devices were full, on a machine with four times more work than cores.

### The second judge

Twenty scenarios ran once each, for up to 90 s of faults. **No answer was wrong.** Seventeen kept every promise:
`random-power`, `random-etcd`, `random-lineage-power`, `random-racks`, `random-catalog`, `random-tight-drives`, `random-reshape`, `long-absences-power`, `old-target-much-agent`, `full`, `former-owner`, `no-witness`, `zones`, `exact-full`, `exact-sick`, `resets` and `odd`.

| Scenario | What it flagged | Verdict |
| --- | --- | --- |
| `held-moves` | Four writes of one held migration waited 15 s. Three snapshots got 409 | A write that the source had queued landed just after `begin`, so the hold was right, and the judge's script sent `finish` late. The 409s are a known fault of that judge, which had detached the VM |
| `full-and-dead` | Twenty requests waited up to 23 s beside a full node and a dead one | All were writes, so this is [the stated limit](../docs/LIMITS.md#space). **It does break the 10 s** |
| `salvage-beside-majority` | It was cut short by a 503 | It expects a salvaged volume to be written with one node, which has been refused since 0.2.0 |

### The main job

At a fifth of their load, `drain.toml`, `zombies.toml`, `node-crash.toml` and `rack-silent.toml` each ran once with no violation. The source let go in all 137 of their held moves.

### The cases

Of 154 runs of cases and their controls, 146 passed, and **no bug has returned.** The other eight are four cases, with their controls, whose set-up no longer works:

| Case of | Why | In its place |
| --- | --- | --- |
| [L79](bugs/L79-a-backup-built-on-damage.md), [L80](bugs/L80-pruned-for-a-damaged-twin.md) | Parity mends the damage that they do | Both pass with the parity destroyed too. Their own tests are in `repositories::faults` |
| [W127](bugs/W127-clones-refused-before-finalising.md), [H100](bugs/H100-no-rebuild-before-finalising.md) | They serve at version 18 | Both pass from 0.3.0 in place of 0.1.0. `upgrade::waiting` tests that nothing serves at 18 |

Two fixes that no second person had tried held too. [W458](bugs/W458-a-restore-drops-limits.md): restores and a standby had the right limits after they were set with no write, lifted, or deleted with their volume.
[W462](bugs/W462-a-fast-zeroing-is-slow.md): a refused zeroing changed nothing, whole blocks or not.

### The open security bugs

K22, K30, K41, K42 and K66 were read for a small fix, and for an argument that there is none. None has either, so all stay known issues.
A controller that refused uninvited names would make K41's test pass, and leave the hole: nodes and hosts would still take any certificate of the leaked key.

## At accb0e27, the first candidate

It differs from the last only by T880's fix.

**The cases:** 145 of 154 runs passed, and the same eight failed in their set-up. **[T204](bugs/T204-merges-disturb-neighbours.md)'s failed:** a snapshot's deletion raised a neighbour's write p99 from 1.7 to 6.3 ms, or 3.6 times, where it allows 3.
It asks for a quiet machine, and the load average was 80. At ea70865d it had passed with 2.4 times, from a noisier 5.1 ms. On a quiet machine it then passed once, from 0.92 to 1.86 ms.

**The second judge** ran eight scenarios for up to 60 s each, and found no wrong answer. Seven kept every promise: `random-power`, `random-etcd`, `random-lineage-power`, `random-tight-drives`, `full`, `exact-full` and `resets`.
In `random-catalog` a stale guest's held writes waited 12 s, since the catalog was lost just before their abort. That is [the stated wait for a call](../docs/LIMITS.md#waiting), and breaks the 10 s.

**The check** passed a minute of three kinds of fault, with seed 408.

## At dfcee0de, the second candidate

It lacks only [H801](bugs/H801-a-restarted-source-keeps-its-export.md)'s fix.

**The cases:** all 146 runs that still apply passed, and so did the four that were adapted. With T880's fix, none of 23 targets moved twice, in four runs.

**The check was to run for 30 minutes, and failed after 22, in the last of its 144 faults.** It had `--zones --nodes 7`, seed 409, and every fault but those that fill devices, while the full CI ran beside it.

- **Its own nodes were too small.** Two faults of `--heavy` each leave a new VM behind, and those had come to 175 MiB. When a dead node was then retired, the other node of its zone had to hold every volume in 512 MiB.
  It filled up, clones got 507, 18 volumes stayed degraded, and the removal waited. The API named the cause and the remedy. So give such a run `--cores-per-node 2`, which doubles the room.
- **The judge had not finished with its record of 900 MB when this was written,** so this entry says nothing of that run's answers.
