# Preallocated folders, and what else stands on a commit's path

**Status:** current. `preallocate` is off by default.

## Problem

A folder takes room as it needs it. At the peak, fresh pages cost a node about a seventh of its CPU, and writes wait behind `fallocate` for their file's lock.
Block devices have no such cost, and also [adopt segments](adopted-segments.md), which spares them a copy. In memory, every operation also goes through an io_uring worker.

## Options

All runs are in memory, on 32 virtual cores that did nothing else, in turns, with 10 s timed. Each figure is one run. Preallocated nodes had 10 GiB.

| | Folders | Preallocated |
| --- | --- | --- |
| `peak.toml`: the nodes' CPU for a request, µs | 169, **172** | 145, **146** |
| Write p50, ms | 1.9, 1.9 | 1.9, 1.9 |
| Write p99, ms | **4.4**, 4.2 | **3.7**, 3.3 |
| Half of that cluster at twice its load: write p99, ms | 758, **824**, 30 | **59**, 18, 5.5 |
| Deep 4 KiB writes on eight volumes, thousands a second | 111 | 138 |

| Tried, one or two runs each | Result |
| --- | --- |
| Preallocation without adoption, and without zeros | 155 µs, where folders took 157 to 188 in that hour |
| Only `fallocate`, with no zeros | A first fill ran at 487 MiB/s, against 1,000. That kernel touches a page at its first write, and the hypervisor then has to back it. ext4 likewise does work at a first write |
| No cold log, so that scattered blocks go home, and need no fresh room | No less CPU (167 µs against 157), and 15% fewer deep writes |
| Allocating threads at the lowest priority | No gain: a p99 of 5.3 ms against 3.6 |

**The worker stays.** `O_NONBLOCK` makes tmpfs write on the caller's thread. But ext4, XFS and block devices already start I/O there, so it would be a path for tmpfs alone, and FUSE or NFS would hang the shard with it.
A shard that wrote its own commits while its drive seemed quick would lose its guard against a drive that hangs.

## Decision

With `preallocate`, a node backs all of its `capacity` in the background, half for homes and half for logs. It writes zeros to whatever is a hole, never gives room back, and adopts segments.
No format changes, so it can be turned on or off at any restart. A slab whose allocation has hung stays out of use until the next start, since its zeros may yet land.

It is no default. It needs a size, and adoption has [lost badly](adopted-segments.md) on a shared virtual disk. That run was not repeated.

## What went wrong

The first runs on a new machine were up to twice as slow as later ones, whatever the build. Its memory had never been touched. Compare only runs that follow a warm one.

## What a tester found

The setting was switched on and off across 15 crashes under load, beside five restarts of all nodes as after a reboot. Every read was right, and no block was counted as damaged. That was in tmpfs. A full file system was not tried.
