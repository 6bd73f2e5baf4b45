# Ten times the fleet, through a storm

**Status:** current. It follows [ten times the volumes](ten-times-the-volumes.md), which had twelve nodes and no I/O.

## Problem

400,000 volumes on at least 200 nodes must go through a storm and the loss of a rack, with no stall over 10 s and no target back on a node that it has left.
The simulator had done so for seven seconds, which ends before any replica is demoted. Processes never had. Nobody knew the catalog's size.

## As processes

[`storms/ten-times.toml`](../workloads/storms/ten-times.toml) ran once, in memory, on a quiet machine of 32 cores and 128 GiB, beside one process of the simulator. Its code was 2969dd7f with 3d4940a4 and ee4b5fad,
so it lacks zones, and the later changes to elections and to balancing. It has 200 nodes in 20 racks, one controller with the embedded catalog, and 16,000 IOPS on 8,000 of the volumes.
It has 600 hosts and not 6,000, since a local cluster has 4,096 addresses.

| Phase | What happened | The controller: cores; MiB |
| --- | --- | --- |
| Creating and attaching | 310 s, at a steady rate | 2.0; 510 |
| Calm | A write p99 of 5 to 10 ms. `status` took 50 to 90 ms | 0.3; 530 |
| Every host is cut off for 3 s | The longest stall was **5.0 s**. No target changed | 0.5; 530 |
| 8,000 reports and 3,000 moves in a second | All were done within 10 s. A write p99 of 13 ms | 1.1; 720 |
| A rack falls silent | The longest stall was **1.3 s**. Its 20,003 targets changed once each, and no other did | 0.6; 690 |
| Its 59,997 replicas are demoted | A write p99 of 72 ms, in one sampled second | 0.3; 660 |
| They are rebuilt | About 40 s, for nearly empty volumes. A write p99 of up to 18 ms. `status` took 0.6 to 1.1 s | 1.8; **1,050** |

Memory is anonymous memory, sampled every 5 s. The largest node took 147 MiB, and the largest host 14. The catalog's file took 1.6 GiB. No promise was broken in 2.7 million requests.

The processes kept 20 to 25 cores busy, and the benchmark's own p99 lateness was 8 ms. So the tails say little of a real fleet. We did not find out why the rack's stall was ten times a calm cluster's.
Over half of the nodes' CPU was the kernel's, mostly in switching threads. Baton's largest function was the census, at 3%.

## In the simulator

`cargo run --release -p baton-sim --example scale -- 200 6000 400000` ran once, on 682a9447 with the changes to held writes. It takes eight minutes of one core, and over 25 GB. 3,000 VMs are busy. Time on the processor is not modelled.

| Phase | Longest stall | Targets changed so far |
| --- | --- | --- |
| Every host is cut off for 3 s | 3.29 s | 0 |
| Every busy VM is reported and moved at once | 15 ms | 0 |
| A rack is cut off, and goes on running | 93 ms | Its 20,001, once each |
| Its replicas are demoted | 16 ms | The same |
| It returns after 40 s, and all are healthy 2 s later | 12 ms | The same |

The guests rest while nothing else happens, since the simulated disks keep each write in memory. With them busy through an absence of 60 s, the run did not end in 500 s.

## What grew

Neither run found a fault in the protocol. What grew was in the controller, and was found by reading.

| What | Why it mattered | Now |
| --- | --- | --- |
| The record of past migrations | Each takes 1.4 KB of etcd. A week has five million, or 6.6 GiB, and the quota is 7.5. Every change would then fail. | The oldest beyond about 600,000 are forgotten. |
| A forecast looked at every node for each copy | The capacity report books each replica twice, and `status` each of a lost rack's. | The accounts are kept in order. Not timed alone. |
| The capacity report held every volume's row | A call that timed out began another report beside the first. | It holds a page at a time. One report is made at a time, and goes to the call's repeat. |
| `status` read a lost rack's rows in turn, for 0.5 s at most | On etcd it would then leave out the volumes that wait for room. | Shards are read together, and a reading outlasts its caller. This came after the run, and no test is large enough to reach it. |

For the record of migrations there were three choices.

| Option | Why not |
| --- | --- |
| A shorter time | The target fleet's week fits, and callers rely on it. |
| Smaller rows | A repeated call answers with each disk's export. It would also only put the limit off. |
| **A count, from the table's signposts** | It is off by about 1.5%. An exact one would walk etcd's index 600 times. |

So ten times the fleet remembers a migration for 20 hours. The leader still knows of each for an hour before it forgets it, so the record has up to two hours' more.

## The catalog in etcd

`etcd_holds_40_000_volumes_of_any_age` writes a tenth of the rows to one member, and never compacts it. The last column is that times ten, and was not run.

| | 40,000 volumes | 400,000 |
| --- | --- | --- |
| Created and attached | 122 MiB | 1.2 GiB |
| With a full record of migrations, and full histories of owners and targets | 529 MiB | 5.2 GiB |

An event of a history takes 290 bytes. Full histories of replicas would add 1.7 GiB, which comes near the quota.

## What is left

- The capacity report took 4 s, and 11 to 14 s with a rack down: it books that rack's replicas anew for each node and rack that it asks about.
- A shard begins up to 10,000 demotions a second, so 2,000 targets do all of theirs in a fifth of one. That is the likely cause of the 72 ms.
- Demoting and rebuilding the rack logged 360,000 lines.
- No run had etcd, three controllers or full volumes.
