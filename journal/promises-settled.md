# The weaker promises and the contradictions of 0.4.0

**Status:** current. The verdicts are model-labelled, and come from reading.

## Problem

An independent reader of 0.4.0's guides listed 25 promises that were stated more weakly than in 0.3.0 or in the brief, and 18 places where the guides contradicted each other. Several bugs had left the known issues by being called limits.

## Decision

A limit that breaks a promise is a bug, whether or not it can be fixed. Those with no known cure have [a table of their own](../docs/KNOWN-ISSUES.md#bugs-with-no-known-fix). Six left it when [their arguments fell](attacks-on-limits.md#eighteen-more-arguments).

| | The weaker promise | Verdict |
| --- | --- | --- |
| 1 | The 10 s need two replicas with room | Known issue W319 |
| 2 | Which overwrites need no room | The unit of 4 KiB is the price of [loose blocks](loose-blocks.md), and is in the changelog. The two exceptions are W1566 |
| 3 | Only a limit that a fix could end is a bug | Restored, in the limits and the promises |
| 4 | W271, W319 and W397's rest became limits | Known issues again. The last is W1566 |
| 5 | L235 and W294 became limits | Known issues again, as L921 and W294. Calls with no guard are L909 |
| 6 | With devices, libvirt's word needs a watchful agent | Known issues L921 and H963 |
| 7 | A detach drops writes 3 s after the agent's end | Known issue L920 |
| 8 | 600,000 migrations are remembered | No promise is broken at the target: a week of 3,000 an hour is 504,000 |
| 9 | `FAST_ZERO` with `NO_HOLE` gets ENOTSUP | That is the answer that NBD prescribes for a zeroing which is not fast. It is now in the table of errors |
| 10 | A paused target is replaced sooner, and more targets move under a shortage of CPU | The first is a cost and no promise. The second is T88 |
| 11 | Two sentences on snapshots were gone | Restored |
| 12 | A revert's filling may wait | Known issue H1567 |
| 13 | Versions 18 and 19 no longer serve | A stated step of the upgrade. What they stored still opens whole |
| 14 | More calls get 503 | Each is a refusal that guards an answer, and none stops I/O. They stand |
| 15 | A removal was neither promised nor admitted | Promised: the successor has read every block before a replica is erased |
| 16 | One agent with devices; growth on Linux 6.12 | Known issues H976 and H956 |
| 17 | The 10 s have many conditions | Known issues T1561, T176, W319, T1568, T1562 and T120 |
| 18 | A crash beside a node that is just back | Known issue T176 |
| 19 | vhost-user-blk holds requests | Known issues H1563 and T1560 |
| 20 | Stalled writes after a reset | W950 |
| 21 | One old disk can lose writes | Known issue L1. The cases of an unfinalised upgrade are in the upgrade guide, which the known issues link to |
| 22 | An abort may not leave the source its disks | K22 and W1565 |
| 23 | Some waits need a controller | T120, T150 and T1562 |
| 24 | One rack can acknowledge alone | Known issue L1564 |
| 25 | A revoked controller can return | K41, K42 and K30 |

| | The contradiction | Now |
| --- | --- | --- |
| 1 | Errors where waiting would help | The promises name the two cases, W271 and W319 |
| 2 | When ENOSPC comes | The promises have the write's own wait too |
| 3 | ENOTSUP | It is in the table of errors |
| 4 | What goes on without room | The limits name the two front ends on which it may not |
| 5 | Stale guests, and calls in a migration | The README and the hypervisors' guide have the exceptions |
| 6 | Dead guests' writes | L921 is listed |
| 7 | H853 | H956 is listed, with what is left |
| 8 | An agent's restart | A reload misses no event, and a stop may |
| 9 | Kubernetes and P5 | Its guide names W1565 |
| 10 | What a rebuild drops | The guides to recovery and the API refer to one table |
| 11 | Old disks | The warning says why: one is survived, and a second is not |
| 12 | Backups that share rot, and namesakes | The guide says that they share data. L233 and W555 are listed |
| 13 | Rollback | The guide sends the reader to the changelog first |
| 14 | When the version rises | Both ways are named |
| 15 | Revocation "for good" | At each member that hears of it |
| 16 | "No operator" | The README links to the double faults |
| 17 | Which stall the 10 s count | They count from the sending, as the performance page says. Waits for what is queued are T1568 |
| 18 | The interface's features that are "yet to be built" | That document is not the project's |
