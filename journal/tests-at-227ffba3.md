# Independent tests of 227ffba3, and of the fixes after it

All testers were models that had written none of the code. They shared one busy machine of 32 cores. Each find was shown on real processes, beside a control that left its trigger out. [The earlier tests](tests-after-0.4.0.md) have their own record.

## Of 227ffba3

| Part | What was run | Found in 0.4.0 too | Caused by a fix |
| --- | --- | --- | --- |
| The core | About 7.8 million requests in 88 runs, under kills, pauses, cuts, power loss, full nodes and links, slow and hung drives, and mixed releases. **No read was stale, lost or torn** | T1500, T1504 | H1502, W1501, T1503 |
| Clients and connectors | 200,000 requests through about 80 crashes of agents, with **no wrong sector.** Directed cases on real libvirt, QEMU and block devices | L1520, L1522, L1528, H1521 | L1524, W1523, W1526, W1527, T1525 |
| The operator's tools | The earlier leads, six random runs of backups, and four of room and upgrades | L1540, W1544, H1543 | L1545, W1541, W1546, H1542 |

The core's record was judged by earlier testers' checkers. It was held against these of [the promises](promises-of-0.2.0.md), as 0.4.0 states them: B2 to B9, B11, B14, C1 to C7, C11 to C14, C17, C20, C22, A4, A6, A7, A10, P9, S2 to S4, and O9.

### The operator's leads

| Lead | What was done | What showed |
| --- | --- | --- |
| A standby stops if its VM is restored from before a growth | Grew 8 to 16 MiB, restored the backup of 8, grew to 12, followed each, and promoted | The right data, and zeros to 16 MiB |
| A promotion keeps the limits of an undone update | Killed a follower just before its snapshot | W1544 |
| A failed backup keeps a repository full | A repository of 64 MiB, and a VM of 100 | H1543 |
| New volumes are founded on a revoked node | Revoked a rack's only node, of four, and created four volumes | All four were placed on it. They were healthy about 10 s later, and `status` named the node. That needless rebuild was not filed |
| Two folders on one file system count its room twice | Two drives a node on a tmpfs of 900 MiB, with no `capacity` | Each node showed 1.7 GiB, and `status` was ok. The guide says to set `capacity`, but nothing warns. Not filed |
| A preallocated node gives ENOSPC after a restart | Killed all three, of 1.5 GiB each, three times, and wrote at once | No error. Terabytes were not tried, so the lead stays |
| A busy core's log takes 1,960 MiB | 118 MiB/s of 16 KiB overwrites for 48 s | At most 664 MiB. Slow drives were not tried |

Not tried: rot in a bucket, a revocation's reading that counts for an hour, `move-in`'s marks, `host resume` with a dead socket, etcd's quota, and W1183, for lack of QEMU 10.

### What else held

- **The project's own cases** passed for L1270 to L1274, L1279, H1275, W1276, W1277, W936 to W940, W942, W944, W948, W1107, W1121, W1123 and W1148, and an earlier tester's for W932.
- **L1270, L1271:** two revocations at once, two in a row, and one beside a paused or dead node. The unsafe one was refused each time.
- **W937:** rebuilds onto a node that was just large enough, with 120 snapshots, trims, clones and orphaned clones. Each that was called repairable ended.
- **W938, W940:** 170 clones of a changing image beside a dead node, and beside a full one. With the image deleted, and the other two nodes emptied in turn, all read right.
- **W1150:** a standby that was salvaged in an update could not be attached, snapshotted or promoted.
- **L924:** five pairs of growths at once under a guest, from one machine. None shrank it.
- **Random backups:** five runs of starts, stops, namesakes, moved disks and standbys found no fault. A sixth, with rebuilds of the catalog, showed a rest of L1279 that had only been read.
- **Random room and upgrades:** four runs on full, unequal or mixed-release nodes. Two were rolled back and forth from 0.3.0 or 0.4.0, and then finalised. All data read right, and all space was freed.

## Of the later fixes

| Fixes | Found |
| --- | --- |
| K41 and K42 | T1640, T1641, T1643 |
| The chooser of targets | T1642 |
| L1301 | L1680 |
| L900, L906, L909 and H1149 | H1660, W1661, H1662, W1663, H1664, H1665 |
| K995 and H973 | H1681, L1682, H1683 |

T1640, T1641 and T1642 were then fixed, and no independent tester has tried those fixes. The rest are [open](../docs/KNOWN-ISSUES.md).

**The last three rows come from a binary that was not true to its source.** It stood for 9009fe2f, but lacked at least [one fix](bugs/H1684-a-tested-binary-lacked-a-fix.md). Each of those finds has since got a case that is expected to fail. What passed on that binary says less.

## Leads

None of these was traced.

- Beside a dead node, a stuttering follower and full links, waits were about twice 0.4.0's: 9.4 s against 5.2.
- With three cut paths and full links, all targets ended on one node.
- A relayed host waited for 10.2 s.
- `standby delete` of a standby that was salvaged in an update wrongly says that its volume has passed to another standby. It exits with 7 until the lost nodes are removed.
