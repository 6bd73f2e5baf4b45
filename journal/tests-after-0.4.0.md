# Independent tests after 0.4.0, and of its first fixes

All testers were models that had written none of the code. They shared one machine of 32 cores, whose load was 50 to 100.

## Of 0.4.0

| Part | What was run | Found |
| --- | --- | --- |
| The core | 17 random runs with a recorded history: 2.5 million requests, 7,836 snapshots, 1,001 reverts and 913 moves, through kills, reboots, cuts, pauses and flipped bits. Most excused ENOSPC and vhost-user waits, which only directed scripts judged | No loss. W1101, W1103, W1104, W1107, T1100, T1102, T1105, T1106, T1108 |
| Clients and connectors | Block devices in guests under glitches and on full nodes; Cinder's reimage, backup and upload. The CSI driver and the hook were only read | H1120, H1122, W1121, W1123 |
| The operator's tools | `join`, tokens, the audit log, replacing the authority, etcd, rot in a bucket, and 2,000 random operations on backups | L1141, L1143, L1146, L1147, W1142, W1144, W1148, W1150, W1152, H1140, H1145, H1149, H1151 |

## Of the fixes, on real processes

| Fixes | Found in 0.4.0 too | Caused by a fix |
| --- | --- | --- |
| L900 to L907, L1146, H968, H1040 | L1160, L1161, L1163, H1164, H1165 | L1162 |
| L910, L911, H955, H957 to H959, T980, T981 | | W1170, and [a longer failover](patient-elections.md) |
| L908, L914 to L917, L923, L1020, W933, W935, W1103, W1104, H961, H962, H1120, T1100 | H1180, W1183 | L1182, T1181 |
| L909, L912, L913, L925, W946, W947, W949 | L1190, H1191 | |

**Nobody but their authors has tried these:** L919, L920, L922, L924, H956, L1147, H1151, H1122, H1149, W932, W943, W1101, W1144, W1150 and W1152, and the fixes of this table's own finds. L1141, W941 and W1142 were only read.
Nor were L914 tried on LUKS or qcow2 volumes, L900 with a remount during a pruning, or H1120 on a kernel device. The OpenStack and Kubernetes suites have not run since these fixes.

## Failures under that load

- `a_node_that_has_been_rebuilt_excuses_no_stall` failed once, with a median write of 131 ms. Its second kill, 5.7 s after the first, left volumes stalled. That fits [T86](../docs/KNOWN-ISSUES.md), and was not traced.
- The control of T980's case, which kills a node that has no targets, once waited for 13.5 s, and moved 72 targets. Its own load generator was a second late. It was not traced.

## Leads

- One hung drive may take all of a shard's 96 gathers, and so hold up the repairs of its other drives. A voter in doubt that ignores a request is awaited for 32 flushes, with no cap.
- `catalog/distrust`, `catalog/trust` and `authority/retire` take no guard. `rack undrain` does not wait and repeat, as `node undrain` does. After a node's removal and a rebuild, `status` advised nothing for a write-off that waited.
- A second `join` with a key that is enrolled already skips the check for last copies. A salvage that is part built can't be exported. journald's rate limit may drop lines of the audit log.
- A rebuild may put long-unplugged disks back into backups. A swap at the limit of 32 disks may stop a standby. A promotion was never killed before its rename.
- `move-in --allow-pause` checks no bridge, pipe or socket without a listener.
- An upload may read a page cache that was filled before a migration's switch. The agent sets no `PR_SET_IO_FLUSHER`, and locks no memory.
- A `NO_HOLE` zeroing of a clone that is filling may allocate whole MiBs. A snapshot's name that is used again returns the old snapshot, with 200.
- In L919's case with `TO=secret`, the retype ended in Cinder's `error`, with the source intact. It was not traced.
