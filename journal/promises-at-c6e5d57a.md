# The promises at c6e5d57a

## Status

True of c6e5d57a. A tester who wrote none of these features tried them on real processes. The machine was shared, with two to four times as much work as cores, and most builds were debug builds. So the stalls say little.

## The record's check

`python3 -m check --minutes 7.5 --seed 11` ran once at c6e5d57a, through 31 faults. **No promise was broken.**
It judged 143,834 requests, 1,161 migrations and 356 snapshots. The longest stall, outages aside, was 8.9 s. One of 4.7 s came with no fault but false reports, so much of that is the machine.

`--zones --nodes 7 --minutes 3 --seed 12` then ran twice at 2810dc7b:

- **The first run failed,** with stalls of up to 77 s, calls that got 503, and no healing within 60 s. No answer was wrong. The load average was 140 to 190, and the tester's own `fio` run had a higher priority in the same scheduling group.
  It served 6 requests a second before its first fault. A run of held migrations beside it broke the 10 s too, with 11.1 s and failed calls, while its own load was 5.6 s late. That one was not run again to its end.
- **The second, with nothing of the tester's beside it, passed.** It served 860 a second from the start, and judged 346,014 requests, 810 migrations and 781 snapshots through 33 faults. Its longest stall was 0.6 s.

## What else was tried

Each ran on the build that brought the feature, or on a later one.

| Promise | Attack | Result |
| --- | --- | --- |
| A volume in three [zones](zones.md) survives the loss of one, at any step of a move | Nine nodes got zones under load, once with the same three racks' names in each zone. Zones were then killed, cut off or emptied as a node was being removed. `check --zones` ran through 12 such faults too | Kept. The 22 and 21 crowded volumes were spread, and none went back |
| Zones outlive a config that forgets them, and a lost catalog | Both, together | Kept |
| A read waits for [the writes that a guest has left](bugs/W730-a-read-passes-a-write-that-was-left.md) | Scripted vhost-user guests reset, paused, died or moved 621 times with writes stalled, and NBD clients left 729 times, among limits, crashes and handovers | Kept. Before the fix, reads changed 43 times in 25 s |
| No note of libvirt's hook frees a stale copy | An old note on a disk that the guest had not written since | **Broken** before it landed, as L771. The fix holds, also when the source's connections are deleted |
| A size is any number of sectors | Imports, growth, writes and trims at the end, `nbdcopy`, `qemu-img`, backups, reverts, clones and a rebuild of the catalog | Kept, on four volumes |
| The store's new cells, promotion and checkpoints lose nothing | Eight more runs of [the exact tenants](sector-masks.md#what-a-tester-found), and one of failing drives with power cuts | Kept |
| Nor does adoption in folders | Kills, reboots and emptied disks under `fio`, which verified its data | Kept, but the starved nodes adopted only a few segments |
| A host still goes around a target that it can't use | A wrong MTU each way, a path that lost up to 70%, and connections that were reset or garbled | Kept, with stalls under 2.5 s |

## Not tried

- `check --heavy`, and any load that is high enough for targets to follow it. Their transfers were only read.
- A released source's yield, and a vacant destination, beyond their own tests. They were only read.
- `attachment move-in`, and the shared settings of upkeep.
- A reset of a vhost-user disk and then a migration, within one stall. That is a stated limit.
