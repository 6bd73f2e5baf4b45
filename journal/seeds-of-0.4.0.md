# New seeds for release 0.4.0

**Status:** a record. The aim was 50,000 new seeds on the final elections and changes of members. **It had not been reached when the release's commit was made.** A seed costs one to two core-seconds, and the machine was busy with the release.

## What ran

The seeds count up from 64000000, and each ran once, in an optimised build with debug assertions. The first 2,600 ran in the test profile.

| Code | Ordinary | `--zones` | `--handovers` | `--calm` | In all | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3295cc4e and 95a339b9, before the fix of T262 | 3,800 | 1,200 | 600 | 600 | 6,200 | 3 |
| e73ccfc6 and later, with the release's `core`, `plan`, `store` and `proto` | 15,750 | 5,350 | 2,650 | 2,800 | 26,550 | 5 |

## What failed

Each was traced. None lost a write or gave a guest a wrong answer, and none has a new cause. Replay one with `baton-sim replay SEED`.

| Seed | Cause | What happened |
| --- | --- | --- |
| 64000871 | [K30](bugs/K30-a-replaced-catalog-and-an-old-disk.md) | A rebuild had read the rosters, and had yet to ask for promises. The old catalog then confirmed a change of members by the node that was being expelled, and by one whose disk then went back. The rebuilt catalog lacked it. |
| 64002076, 64022431 | [T171](bugs/T171-a-paused-target-demotes-a-voter-that-is-back.md) | The agreement to a demotion and the returning voter's heartbeat came in one turn. |
| 64005579 `--zones` | The judge | The only node of the third zone was being removed, so the rule of zones had lapsed. The judge still held a move to it. A real controller refuses that removal unless the node is down. |
| 64012912 | [T172](bugs/T172-a-voter-that-missed-a-demotion-holds-up-a-reboot.md) | All three voters rebooted. One had missed the demotion of a source that stayed down. |
| 64019704 | [T127](bugs/T127-a-new-target-removes-a-sound-voter.md) | The judge excuses that bug by the last heartbeat that anyone got from the node. Another shard had just got a late one, of its former run. |
| 64022275 `--zones` | [T170](bugs/T170-a-rebooted-destination-waits-for-a-dead-voter.md), the other way round | Two voters rebooted, and the destination died 14 ms before the target offered it a vote. They waited for it. |
| 64024492 | T170 | The destination rebooted in a joint configuration, and a voter died. |

No judge was changed for these.

## What went wrong

- The sweep ran in the idle scheduling class, which the kernel's automatic grouping confines to one login's processes. So a script stopped it whenever cores were short, to leave room for the tests on real processes.
- The judge of votes opens a copy of a node's store at each vote, which is about a fifth of a seed's cost. It was not made cheaper. A profile-guided build of the simulator gained 15%, on one run of 14 seeds.
