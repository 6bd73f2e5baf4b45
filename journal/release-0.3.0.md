# The checks of release 0.3.0

**Status:** true of 0.3.0. It was released with open bugs, some of which lose data or answer wrongly. [The known issues](../docs/KNOWN-ISSUES.md) list them.

## What was run

All of this ran on the release's code, on one busy machine, with data in memory.

| Check | Result |
| --- | --- |
| Loaded clusters of 0.1.0 and of 0.2.0 rolled to it, back, and forward again, and were finalised | Everything read back, backups included. The longest wait was 0.1 s |
| The 50 scripts that first showed the bugs of 0.1.0 and 0.2.0 | All passed. Their controls were not run |
| `make demo`, `make test-openstack` and the README's commands, in a fresh clone | All passed |
| `drain.toml`, from the unpacked Debian package and from `cargo install --git`; `zombies`, `storm`, `node-crash` and `rack-silent` | No violation. The machine was overloaded, so requests queued in the VMs, in one drain for 20 s |
| The check of a record against the promises, for 31 minutes | 54 of 58 verdicts were "kept". Three are the scripts of H445, H446 and T165, which are open. `held-moves` flagged S2. In earlier runs that was a refused snapshot of the VM that the checker detaches |

## What the fixes cost

Latency and CPU show no cost. **The stalls of 1 s in the table are the benchmark's own, and not Baton's** ([H500](bugs/H500-the-benchmarks-libvirt-names-no-disk.md)).
We released with them untraced, and wrongly told users that 0.3.0 stalls for that long.

2786687e and 2745920d ran in turns on a quiet machine of 32 cores, as `baton bench workloads/NAME.toml --dir /dev/shm`. The runs are in order, with the worst in bold. None had a violation or an error.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `drain`: write p99, ms | **2.69**, 1.42, 1.50 | **1.49**, 1.45, 1.45 |
| `drain`: IOPS per busy core | **2,684**, 2,927, 2,787 | **2,860**, 2,920, 2,885 |
| `drain`: longest stall, ms | **29**, 12, 14 | 1,006, **1,006**, 1,006 |
| `peak-faults`: write p99, ms | **3.95**, 2.87, 2.80 | **2.98**, 2.96, 2.75 |
| `peak-faults`: IOPS per busy core | **3,752**, 3,930, 3,819 | 3,839, **3,764**, 3,925 |
| `peak-faults`: longest stall, ms | 139, 142, **142** | **1,025**, 1,023, 1,009 |

## Seeds

22,000 new seeds ran, from 9100000, where the aim was 50,000. They ran on 29d4a353, before the last fixes of room and reads. Eight failed. None lost data or answered wrongly.

| Seeds | What they showed |
| --- | --- |
| 9100450 | [T170](bugs/T170-a-rebooted-destination-waits-for-a-dead-voter.md), open |
| 9115211, 9116390 | [T172](bugs/T172-a-voter-that-missed-a-demotion-holds-up-a-reboot.md), open |
| 9116564 | [T173](bugs/T173-a-write-off-and-a-reboot-wait-for-each-other.md), open |
| 9110079, 9122880 | [T171](bugs/T171-a-paused-target-demotes-a-voter-that-is-back.md), open, and most likely the judge's fault |
| 9110185 | It looks like [H94](bugs/H94-a-drain-waits-for-a-dead-copy.md), and was not traced to the end |
| 9112695 | A panic in the simulator's own controller, H450, fixed |

## Promises

[The table of all 134](promises-at-a09337d3.md) is of a09337d3: 81 kept, 52 broken, and one not checked.

L290, L291, W317, W352, W353, W370 and W400 have been fixed since. That leaves D15 with no known bug, and each of their other promises with at least one.
[H455](bugs/H455-a-blocked-log-drops-audit-lines.md) breaks X3. So 81 are still kept, many of them checked only in part. K66 may break D30, and T171 may break C2.

## Leads

None of these has an id. That table has three more.

- By reading, a join under a running node's name goes on if its check that the node can stop times out (`Certificates::needing`).
- In T150's wait, `status` first advises `trust-disks` or a salvage, where `catalog trust` was enough.
- Two wrong clocks, and late backups with `--snapshot`, misordered older backups.
- A node that was away while its equal peers filled stopped catching up at 92%.
- The test of block devices takes up to 190 s of its 240 on a busy machine. It failed twice at a load of over 100.
