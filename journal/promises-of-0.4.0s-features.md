# Attacks on the new features of 0.4.0

## Status

True of ea70865d, and of the fixes that it names. A tester who wrote none of these features tried them on real processes. The machine had two to five times as much work as cores, so the stalls say little.

## Moving a guest in

A real guest, under libvirt 9.0 and QEMU 7.2, wrote numbered sectors to a raw file and to a chain of three images. Most of those disks ended within a block. A stand-in for `virsh` held the command at one of seven steps.
The command, the agent, the controller, QEMU or libvirt was then killed, or the command interrupted. After the guide's remedy, the disks that the next boot would find had to have every acknowledged write.

| Attack | Result |
| --- | --- |
| Those 56 cases, of which 18 ran on the fixed build | No write was lost. In six the tester's script deleted the leftovers in the wrong order, so their second try was refused |
| libvirt is killed within the switch | **Broken,** as [L870](bugs/L870-libvirt-misses-a-switch.md), at one of three points. With the fix, two runs of two keep every write |
| Two runs at once, five times | Kept. One mirrored a volume onto itself, which is now refused |
| Nodes are killed every 1.5 s during the copy | Kept, but it was interrupted: a copy never ends if its `--bandwidth` is below what the guest dirties |
| Pipes that are cut short, raw and in five formats | Refused, but for [a raw one's last bytes](bugs/H871-checks-that-pass-a-slip.md). With no `--size`, a raw one passes for a shorter disk, as the guide says |

## The store, and targets

A native client kept 48 requests of 4 to 256 KiB in flight on each volume, and checked each read against an exact model. It also trimmed, zeroed, and compared snapshots. At the end it read all again with each node drained in turn.
Each row is one run. No answer was wrong in any.

| Feature | Faults | Requests | How often the feature acted |
| --- | --- | --- | --- |
| [Adoption in folders](adopting-under-load.md), with the defaults | 25 kills or reboots, of one to three nodes | 723,000 | Before each fault |
| The same at version 20 | Nodes changed between 0.3.0 and this build, and all ended on 0.3.0 | 550,000 | 27 segments |
| The same on FUSE, with logs an eighth as long | 8 power cuts | 427,000 | **Once,** since those drives were the limit |
| That with a debug build, whose CPU is the limit | 30 power cuts | 631,000 | Before all but one |
| That on emulated drives, which always adopt | 30 power cuts | 508,000 | Before each |
| That while one of two drives fails or hangs | 18 power cuts | 1,447,000 | Before each |
| [Running ahead](running-ahead.md) of a slow or lossy follower | The quick nodes were killed, paused or emptied | 877,000 | No metric says |
| [Balancing](headroom.md), as three nodes were slowed by turns | Kills and cuts within 20 ms of a transfer | 1,540,000 | 14 transfers |

Four more runs of balancing had no kills, and slowed another node every 30 s. In the three whose transfers we compared, none of 76 sent a target back.
**But in three of the four, a node lost all of its targets at once, and some went to a node that they had left,** as little as 26 s before. We kept the nodes' logs of one such run. Each of its returns came as a node was judged sick,
and [such a handover](headroom.md#what-stands-in-the-way) may pick a former target. Each followed a new fault, so we do not count it as flapping.

## Held writes

Scripted guests of two disks played 254 random histories: [notes of the hook](bugs/T45-a-restart-leaves-writes-held.md), later writes, and deletions of the source's connections. Agents, the controller and nodes were killed, paused, cut off or handed over meanwhile.
**None of the 187 stale copies wrote.** Of the 63 guests that had really left, 44 wrote within 9 s. We did not trace the others; an agent's crash drops the notes that were made while it ran. No real libvirt took part.

## Operators' tools

Each was tried once, with three controllers on etcd.

| | |
| --- | --- |
| `baton upkeep`, and `node drain --window` | Both outlasted a kill of all controllers. With a grace of 4 s and a window of 25, the rebuild came as the window ended |
| Maintenance | The host got no attachment, migration or connection, and its absence raised no warning |
| Detaching a disk that is written five times a second | Refused, also with the host cut off from all controllers |
| `join --drives`, and `node check` | [Two slips passed](bugs/H871-checks-that-pass-a-slip.md) |
| Zones come to nine loaded nodes, and are then lost | Kept, through 31 faults |

## On the release's candidate

One more run of each was made on accb0e27, and no answer was wrong: L870's two cases, eight of the 56, 44 stale copies, adoption under 19 power cuts and with a return to 0.3.0, running ahead, and the operators' tools.

## Leads that were not followed

- `move-in` was tried only on virtio disks in files: not on Ceph, SCSI or full nodes.
- `node check` and `join` pass a drive that another running node has open. The check waits 2 s for each such drive.
