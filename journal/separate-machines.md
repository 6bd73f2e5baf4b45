# On separate machines

**Status:** a record of earlier builds.

Killing a process leaves the page cache alone, and namespaces share one clock. So we installed
Baton on twelve virtual machines, and took away their power, their links and the machines themselves.

## Method

- **Build:** a release build of 3b5167b, going by the history of the checkout that made it.
- **Machines:** three controllers, each beside a member of etcd, with TLS throughout. Six nodes of
  two cores and 8 GiB of disk, in three racks. Two hypervisors with three agents each. One operator.
- **Install:** the steps of `docs/OPERATIONS.md`, with the example configs and `grace_s = 40`. The
  machines had no running systemd and no package mirror, so each process was started with its unit's
  command and user, and etcd from a copy of its binary. **The units are still untried.**
- **Load:** `baton bench --listen`, with a worker on each hypervisor. 124 VMs, 248 volumes, 4,000
  IOPS of which 64% are writes, and four migrations a second, a tenth of them aborted. The checker
  was told of no fault, so it excused no stall.

Traffic between the machines goes through tunnels that run on their own cores. With no fault, a
write took 2.6 ms, and about 4 ms at p99. All figures are measured, from one run each. No run was
repeated.

## Results

| Run | Requests checked | Moves | Violations | Errors at a VM | Longest stall |
| --- | --- | --- | --- | --- | --- |
| Power, 125 s | 519,123 | 480 | 0 | 0 | 1.61 s |
| Partitions and clocks, 140 s | 578,912 | 540 | 0 | 0 | 3.29 s, around a cut of 3 s |
| Destroyed nodes, 180 s | 740,812 | 700 | 0 | 0 | 0.46 s |
| A full disk, 60 s | 257,704 | 220 | 0 | 0 | 0.10 s |

**Power.** One node for 8 s, and then all six at once, five times. In one of those, the controllers
and etcd lost power too, and came back 8 s after the nodes: I/O did not wait for them. The stall
includes about a second until the processes were started again. On the one node whose log we read, a
shard replayed 14 to 238 MB in 18 to 111 ms.

What this doesn't show: the machines' power cut drops what is in the page cache, but keeps direct
writes and tears no block. The store writes directly. So these runs test file creation and growth, the
small files and etcd, but not a drive's volatile cache. Only the simulator drops and tears those writes.

**Partitions,** of 7 s each but the last. The delay is the write p99 of the worst second.

| Fault | Delay | Target changes |
| --- | --- | --- |
| One node cut off | 338 ms | 41 |
| One node can hear, but is not heard | 399 ms | 56 |
| One node is heard, but can't hear | 420 ms | 68 |
| A rack and a controller cut off | 462 ms | 107 |
| One hypervisor can't reach one node | 450 ms | 0 |
| A rack can't reach the other nodes, but hosts reach it | 386 ms | 131 |
| All hosts cut off for 3 s | 3.23 s | 0 |

**Clocks.** Five machines jumped a day forwards or back, and 14 s later back again: two nodes, two
controllers and a hypervisor. One of the nodes lost power and started with the wrong date. No target
changed, and no second's p99 passed 20 ms, but for one of 227 ms just before the first jump. We
didn't find out why; the hosts had been back for 4 s.

**Destroyed nodes.**

1. A node was destroyed, and 39 s later a fresh machine took its name. That was just as the grace
   ran out, so 16 of its replicas went to its neighbour and the rest came back. Health was `ok` 9 s later.
2. A second node was destroyed for good. 40 s later its 124 replicas began to be rebuilt on the
   other node of its rack, which took 18 s for 860 MiB. Write p99 was at most 27 ms in any second.
3. The untouched rack was then cut off, and stayed so while everything was read back. So every
   volume's majority included a node that had been refilled. Nothing was missing.

**A full disk,** on the five nodes that were left, with more of the writes going to new space. Another program took every free byte of one node's disk, and each byte that the node
gave back. The node also lost power, and started again on the full disk. Its 25 targets moved in the
first second, `baton status` named it, and VMs noticed nothing. In the same run one controller and
its etcd member were cut off for 10 s. Through another controller, the slowest move took 2.3 s.

## What went wrong

- **Each shard claimed the whole disk.** Without `capacity`, a node of two shards reported 12.8 GiB
  on a disk of 7.8 GiB. Placement and the "nearly full" warning go by that figure. Shards now take
  equal parts of the file system's size.
- **`baton status` counted a removed node** in its totals, for ever: "5 of 6 up", and space in use
  on an empty cluster. Fixed.
- **The first try at a full disk tested nothing.** We filled the disk once, in the partition run.
  The store gave up its slack, and no write of its own ever failed. Hence the run above.
- **A node with no byte left can't help itself.** Its volumes were deleted, but it stayed full, since
  it could not commit that. It tried 50 times a second on each shard and logged each failure: 4,500
  lines in 80 s. It was healthy within 3 s of our deleting the other program's files. The guide now
  says so. The log has since been quietened ([operating.md](operating.md)).
- **The benchmark calls only the first controller.** With that one cut off for 7 s, a move took 11 s.
  The command line tries each in turn, but the API's client library knew one URL. It has since
  learnt to turn to the next.
- **The guide** took the group `kvm` for granted, and the benchmark's example gave a worker the wrong
  metrics ports. Everything else worked as written.
