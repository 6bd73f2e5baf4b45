# Edge cases

**Status:** true at 4c050ba8, and not kept up since. [The limits](../docs/LIMITS.md) and the other guides say what an operator needs.

The guides had grown to 35,600 words, since each bug's fix added its exception. We first pressed those into ever shorter sentences, which nobody new could read.
Now the guides leave out whole topics instead. These are the rules and measurements that they left out.

## Answers

**A write that fails or is never answered may have landed,** in whole or in part, as on any disk.
It never lands later than its error, and never after a later owner's or a restarted agent's first
request. A write is atomic for each aligned 4 KiB block, and no more.

Writes that come before an orderly NBD disconnect are finished, unless they are held. A detach gives them up to a second, if the host is up and the cluster is at version 19. A switch fences them at once.

A trimmed range reads as zeros, and gives up its space. So does a zeroed one, unless the client sets NBD's `NO_HOLE`. Then allocated blocks are
overwritten with zeros, at the cost of a write, and holes stay holes: zeroing reserves no room in a thin volume.

EPERM may come after part of a request landed, before the switch, if the request
is over 256 KiB, crosses a 1 MiB boundary, or covers part of one block and some of another. A write whose answer, or
whose claim's, was lost gets EIO, and may have landed, if the volume has had five later owners by the time it is resent,
or a second agent has started as the same host. So does one that a full volume held up until then.

**A guest that resumes at the source after its agent has let go** aborts the migration by its first write. If the destination has written first, the source gets EPERM instead.

**The end of the source's last connection counts as `finish`, unless the destination may be stale:** the source has written since the migration began, and has not let go. The call then gets 503 while the source
is silent, and 409 if its libvirt does not say that the guest has migrated. `finish` or `abort` decides. On a source whose agent has never seen a sign of libvirt it always counts as `finish`, and so gives up P9.

**A block device keeps a dead guest's writes,** since the kernel's client outlives QEMU. So each attempt at a migration must make new connections, as Nova does. Those begin a new generation.

**P9 needs a migration that began in cluster version 19 or later.** An earlier one has no hold unless it asked for one. Only `switch` or `finish` lifts that, and it is lost if both the catalog and the destination's folder are.

## Snapshots

**A write that is in flight at a snapshot's instant may be in it or not,** in whole or in part, as after a power cut.
Baton does not ask the guest to flush its own caches first.

**A call that gets 503, or no answer, may have taken the snapshot.** It is then whole, or is soon absent. Until that is settled, other calls may get 404 for it. A repeat
returns that snapshot if it is whole, so its instant lies between the first try and the last answer.

[SNAPSHOTS.md](../docs/SNAPSHOTS.md#space-and-limits) has the limits on their number and space.

## Waiting

**The 10 s of P4 need a majority.** With two of a volume's three replicas out of reach, its I/O is
held for as long as that lasts, and `baton status` says why. A replica that is being rebuilt is no
part of a majority until it is whole. `baton volume salvage` makes [a new volume](../docs/RECOVERY.md#salvage) from one copy, and says first
[what that lacks](../docs/PROMISES.md#what-a-salvage-gives-up). The two volumes are never merged.

**A held write waits for as long as the source does not let go.** `baton migration show` tells of the hold. Once a write has waited long, so do `baton status` and the destination's log.
If the source's agent restarts during a held migration, the VM's other disks take no write until the lead volume has answered.

**A switch needs a majority on every disk of the VM.** Until all of its claims are committed, the destination
acknowledges no write on any disk, since P6 would not hold. Reads go on, until a disk has a few MiB of writes waiting. Once the switch is confirmed, each disk depends on its own
replicas alone, across restarts of the agent too. The agent saves the confirmation within 0.5 s of seeing it.
If it crashes sooner, or its VM has not written, a controller tells it, about 4 s after the migration has switched.
An agent that has heard neither repeats its claims, and waits for every disk again.

**The 10 s also need links and disks that can carry the load, in the end.** Offered more, Baton keeps them
full of useful work, and leaves the excess in the VMs. At five times the capacity, a request that it had
taken waited under 4 s in the simulator. But a VM also waits for its own queue. Busy volumes get about
equal numbers of writes done, whatever their size, so that wait is at least:

- on a disk, the bytes that VMs have queued for it, over its bandwidth;
- on a link, the bytes queued for one connection, times the number of busy connections, over its
  bandwidth. TCP shares a link by connection, however many volumes each carries.

A host's requests to one shard wait in one line while 8 MiB of its answers are unsent there, or while it has as much under way by way of that shard.
While 48 MiB are unsent to all hosts together, each may have only 512 KiB of reads there, and one that takes nothing for 3 s is cut off.

Where that comes near 10 s, P4 breaks. In the simulator, with the drain's mix and queues of 32, the longest wait was 4 to 7 s
on disks that carried two thirds of the load. With a node lost and another's link at 45% of its load, it was under 5 s.
With a node dead and disks that carried a third of the load **it was 13 s,** where [bare drives would need 8.3 s](turns.md). Where they need 7 s, it was 9.
On real processes, with twelve busy disks on drives that carried a quarter of their load, it was 5 to 6 s.
CPU counts too: each GiB of writes costs its three nodes about 9 s of it in all, so [a backlog of 1.5 GiB](bugs/T17-a-backlog-of-long-writes.md) breaks P4 on nodes that share one core.

**A host that can't carry its own load [paces its disks](bugs/T5-a-hosts-narrow-link.md), and may still break P4 for its VMs.** With a link at two thirds of its load, 200 ms of delay and 4% of loss,
the longest wait was 6 to 11 s with BBR, against 10 to 13 s for bare TCP. A connection that is far and lossy leaves CUBIC for BBR, if `tcp_bbr` is loaded and `net.ipv4.tcp_allowed_congestion_control` lists it, which by default it does not: the wait was then up to 19 s, and without BBR it is the whole fault.
With a path cut and no loss it was 9 to 14 s, and on a link that drops a third of its packets 33 to 36 s. While the host's link is full, a VM's queue that is deeper than 32 waits longer in proportion.
[It broke P4 on 98 nodes](earlier-figures.md#a-hundred-nodes), which has not been run again.

**Slow flushes limit how much a volume may have queued.** A volume has at most 4 MiB in flight, or 15 MiB on drives that are late by 50 ms or more and have bandwidth to spare.
It then moves about 8 MiB in each flush. In the simulator, one write of 32 MiB takes 2.5 s with flushes of 250 ms, 5 s with 500 ms and 9 s with 900 ms.
Long writes on one volume go one after another, so [four take 13.5 s](bugs/T6-long-writes-on-slow-drives.md) with flushes of 500 ms.

A replica that is lossy, far away, or on too small a link or drive is left behind if the other two can do without it, so that
its link goes to the volumes that can't. Its volumes count as degraded once it is 3 s behind, and it catches up when there is
room. Where all are equally short, volumes slow down and keep their three copies. When the disks fall behind, volumes with large
writes wait first, for up to 200 ms between writes, until their queue has stood for 2 s. A rebuild takes what writes leave, and
is sure of a sixteenth of what they send on its path. So under lasting overload it takes long. A replica that has only missed some writes is sure of a half while small requests fill the CPU.

**A sick node delays its volumes for about a second.** A node is sick when a request would wait four times as long there as at its peers, and 5 ms
longer: for lost packets, distance, a narrow link, a slow drive or a CPU. Its targets then move, once. These cases are left:

- A volume keeps its target unless both other replicas are well, or four times quicker. It then goes at the pace of the sick node, but a read that its drive has held for a second is asked of the quicker replicas. A drive that holds its reads stops taking writes too, in the end.
- Writes pause during each try to replace a sick target, with a second between tries. A try takes 0.3 s, and up to 6 s among slow or distant voters. All I/O pauses during a transfer, for up to 4.3 s if the successor is slow, and 2.3 s more while it flushes its vote.
- **A majority that needs a very lossy node may break P4.** With another node dead, the longest wait was 4 to 7 s at 20% of loss, and 11 to 29 s at 30%. Kernels before Linux 6.15 can't shorten TCP's timeouts, and without that it was [up to 22 s and 40 s](bugs/T7-a-majority-that-loses-packets.md).
- A sudden delay on every link stalls I/O for a few seconds: up to 6 s in the simulator at round trips of 820 ms.
- Trouble that most nodes have moves no target, and nor does a drive that still moves 400 MB/s. With four nodes or more, trouble that most have had lately must last 10 s, or delay requests by a second.
- A volume that overloads a drive or a CPU moves once. If its next target is overloaded too, it stays there until that is four times worse or takes 3 s, or an hour has passed without it. It leaves a second target that is slow with no rise in load, but ever more rarely.
- A node that is far from its hosts, or from only some of its peers, passes for healthy. So may a link that is full only of hosts' requests.

**A silence can't be told from a death.** A target that is silent to both followers for 400 ms is replaced, even if overload was the cause.
If no heartbeat has been late for 10 s, about 120 ms are enough. They wait 1.2 s while its other messages are still coming, and
up to 2 s if it is sick, or their own CPU or network is erratic.

**A path that loses large packets counts as cut,** once a connection over it has had to carry one. So check the MTU if a node reaches its controllers and none of its peers.

**A host whose volume has moved off all the shards that it knows waits for 3 s,** and then asks every shard of the fleet. It must reach a controller,
or one node whose address it has. A former owner is refused only by a target, and so waits while the volume has no majority.

**An agent holds 32 MiB of the requests that are being served,** and one more request for each disk. A disk that is stuck, held by its limit, or paced on a host that is short of bandwidth or CPU, may keep up to 16 MiB besides.

**A rebooted node needs the other voters, once.** Its replica is in doubt, and takes no part, until each other voter has said where its log ends. The doubt is over when its own log
is as long, and it outlasts restarts until then. So the volume waits if a node reboots while another is away and [still has its vote](../docs/RECOVERY.md#a-reboot-while-a-node-is-away), or if another goes within a second or two of the reboot. These count as away too:

- a node that stays down for a [write-off](../docs/RECOVERY.md#a-failed-drive), if it can't open or read a drive that may have the end of a log, as when a power cut has killed that;
  or if, for one of its volumes, the other two are not known to have between them all the blocks and entries that were on that drive;
- a replica that has become a [remnant](../docs/RECOVERY.md#salvage), unless a salvage froze it, and another replica has all that it may have acknowledged;
- a node that runs and can't flush, if its log is the longest;
- a shard that no longer exists, since its node was replaced by one with fewer `cores`;
- a new replica whose promotion is in the log, and not yet known to be committed.

A node that is back with an empty disk is not away, but a controller must then be up. A node with no `runtime` folder takes each restart for a reboot.

**A restarted node waits for up to 3 s** to hear from both other replicas, or from one and a controller, in case they know of a salvage by release 0.1.0. Then it goes on without.

## Disks

**One old disk loses nothing.** While its machine stays up, a node knows in `runtime` exactly how far each disk has come, and rebuilds one that is behind. After a reboot
its replicas are [in doubt](#waiting) until they have caught up. Peers and the catalog also remember marks, by which they may show that a disk is old, and have it rebuilt and verified. What is left:

- **Two old disks.** A write is lost if both disks that had it go back, or one does and the other is destroyed.
- **A machine that goes back with its memory,** such as a VM that is reverted to a live snapshot, can't tell. Nor can one whose `runtime` is restored with its disk, within one boot. Reboot such a node before it reaches the others.
- **A backup so old that one of its two peers has since been emptied,** beside a third replica that has been down since then, waits until a controller has said how far the volume has come, and it has heard a copy that is as far. A controller of 0.2.0 goes by its mark alone, which a rebuild may have lost.
- **A copy of a disk that has run elsewhere,** while the original and its machine's `runtime` stayed as they were, is told by the other replicas' marks. If an operator let the copy go on
  without one of them, that one can't tell. Remove `runtime` before you start the original.
- **An operator's word.** `baton node trust-disks` moves a volume's epoch on by 10,000, and gives up whatever the disk had lost. If the VM's agent has been acknowledged such a write, and has not restarted, the target stops and doesn't
  serve old data. A replica that returns with those writes applied becomes a [remnant](../docs/RECOVERY.md#remnants), and a salvage that names its node goes back to them.

**A volume remembers each of its epochs until all members have caught up,** up to 32,768 of them. A replica that misses more elections than that can't be checked against the others. Its copy becomes a remnant, and it votes again only once it has been rebuilt.

**A disk must honour its flushes.** One that doesn't is an old disk after each power cut.

**Damage is repaired while one good copy is left.** If every replica's copy of a block is bad, a read
of it gets EIO, and a write to it mends it. Once that is found, the volume is not healthy, and `baton status` lists it. While a replica that may have a good copy is away, the
read waits. So it does for 30 s for a copy that a disk fails to read, and such a copy is kept until
a better one has come. After that time the read gets EIO, but the block is not given up: it can be read again once the drive recovers. One that gives the same wrong bytes in eight reads counts as bad, but is kept too, and repair tries it again.
So is an extent's map, until other replicas can replace it. A drain of the drive waits for both. Until then such a block keeps its part of a deleted snapshot, and stalls the fill of a clone or a revert.
So does a block that is lost for good, until all three replicas of the source have said so.
If a target can't read an extent's map, and one block of that extent is bad on both other replicas, then after 30 s
that block gets EIO, until the map can be read or the block is written again.
A sector that can't be read in the part of a log that a start replays, or just after its end, cuts that log short. The node then waits for a write-off, or for the sector.
A shard whose own bookkeeping is too damaged to open, or that has lost a file, is rebuilt like an empty disk, after a write-off in the first case.
Damage to the very last commit before a crash looks like a torn write, so that disk counts as old.

**A full volume refuses writes that need room with ENOSPC** once fewer than two of its replicas have any. Beside
one full disk, a replica that has been away for 3 s counts as having none. Sizes
may be overcommitted, so this can happen below the volume's size. Reads, TRIM and changes of owner go on,
also on a device that another program has filled, or at a file system's quota, and writes resume by themselves once there is room.
An overwrite needs no room if each 64 KiB unit that it touches has been written since the volume's last snapshot. It is refused all the same
if it has waited for 5 s behind refused writes of its disk, or if two of the nodes have nothing left but their logs' reserve.

A node has room until it is 92% full. Space is counted in units of 64 KiB, so scattered 4 KiB writes can take
16 times their size. A node whose drives are folders keeps 64 to 96 MiB allocated for each shard's log, and about 64 MiB
for data. That does no good on a copy-on-write file system. Each MiB of a volume that was ever written also costs 512 bytes of room, and
as much again for each snapshot after which it was changed. That shows as a node's fullness, and not as its `used` bytes.
Those records take memory too. So a node counts as holding at least 64 KiB for each MiB that was changed between two snapshots, even if that was all trimmed, and `used` does show that.

**A full node can commit,** but for H28 in the [known issues](../docs/KNOWN-ISSUES.md). It keeps whole slabs for two checkpoints of each shard, and holds writes back before it would need those.
A node that holds more than its `capacity` goes over that by those slabs and by the homes that it owes, until it has been trimmed.
When it is down to those slabs, a shard pauses for a whole checkpoint at a time.
A slab with a block that has rotted in the log, and that no replica can repair, serves only the log until that block is overwritten or trimmed.
A full node takes no write that the other two can commit without it,
and so still has room for those under way if one of them is lost. Any more are held, as if two replicas were lost.

**A lost drive costs what was on it,** and the rest of each 1 MiB extent whose checksums it held. That is a part of nearly every volume on its node. If the node was down when the drive
went, a shard whose log it held since the last checkpoint is rebuilt. One that had a write in flight to it rejoins its volumes as a new member, and keeps its other data.
So do all of the node's shards if it had only two drives, or has lost two: any of their logs may have just moved to what is lost. If that befalls two of a
volume's nodes at once, the volume needs a salvage. A node with three drives or more needs two that work before a log can leave one that fails.

**A copy is whole only if it can itself supply every block, as of one entry.** One that is filling, being repaired or verified, has blocks that are damaged or
unreadable, or has trims from beyond its log is not. No copy is erased on the strength of one that is not whole. So a move of a volume that lacks a block
keeps its old replica, and `node remove` waits, until that block is recovered or written again, or until [an operator's word](../docs/RECOVERY.md#last-copies).
Such a volume, or one that is filling, is not moved for balance or to relieve a node that is nearly full.

**A drive or a shard that can't be read is kept until it is [written off](../docs/RECOVERY.md#a-failed-drive).** That takes a whole, current copy of each of
the node's volumes on another node, or an operator's word. So drives that fail, hang or go missing on all of a volume's nodes, and return intact,
cost time and no data. A node's volumes include those that are being moved off it. If it may hold a remnant, only an operator's word will do.
The price is paid in waiting:

- A node that lacks something at its start stays down, with all its shards, until a controller is up and each of its volumes is served without it, or only waits for it after a reboot.
- A running node serves on beside a failing drive. Writes to blocks whose homes are on that drive go to the others, beyond their parts of `capacity` if need be. Once those devices are full it takes no more.
- A hung drive stalls the shards that use it for 5 s. A node's only drive, and one that hangs during a start, are waited for without end.

What a drive held is not used again once it is written off.

**One old drive among several counts as empty.** If it is old by less than about a second, that may go unnoticed until a read or the
scrub meets its blocks, which fail their checksums.

## Trust

**Members are trusted within their role.** A host can reach only the volumes granted to it, and the snapshots exported to it. By
lying about what it has seen, it can stop one that it owns or is offered, and no other. As a migration's destination it can take a disk
from the source though the migration is then aborted: the abort ends its access, and `baton volume history` names it. By forging markers, it can use up the snapshots of one that it owns. A node
or a controller with a certificate from the cluster's authority is believed until it is revoked, even once
that certificate is overdue ([keys](../docs/ACCESS.md)).

## Members

Each node and host is connected to one controller, which forwards for the others. It turns to another at once if that one
dies, and after 1.5 s if it falls silent. `baton_control_machines` says how many each has. Controllers that can't
reach each other on port 7401 say so in `baton status`, and machines then connect to both.

**A join, a revocation or a removal is confirmed once a majority of the nodes has saved it.** Until then a revocation is in force
but gets 503, and `join` and `node remove` wait. A node counts from its first start, so the first machines can join in any order.

**If half of the nodes or more are gone for good,** `baton cert revoke` each of them. The calls get 503 until the last. That begins a new
*incarnation* of the cluster, and needs every node that is left. Whatever the old nodes go on to do is never merged into it.

**Joining again gives a certificate a higher serial.** Once that machine has reached a controller, the name's earlier machines are refused.
A volume that it has opened refuses them too, even on nodes that have yet to hear. Until then the old machine counts as before, so a join
that is abandoned stops nothing. While the old one runs, a replacement of the authority does not wait for the new one, which must then join once more.

A token can last one life longer if every controller is down at its end, and returns with its clock set back.
A node or a host that starts deals with nobody until a controller has told it of all revocations.
If none does, it hears its peers out for 2 s first.

Every running member gets a new certificate within seconds. The old authority is accepted until the last
member has one, and `baton status` names those that it waits for. It is then retired, and members make each of their
connections again, within 5 s of hearing so. `baton status` names any that has yet to hear. A client with the previous `ca.pem` keeps working until the next replacement.

## Drains and removals

`drain` refuses, with exit code 4, if some volume could not keep a current majority without that
node. Full and failing nodes don't count, and a node that is being removed can't be drained. It asks again once the targets have left, so a
refusal may leave the node drained. Wait until `baton status` shows nothing degraded, and try again.
Targets don't come straight back: they move only when the load calls for it.

`undrain` returns once each volume's target calls the node's replica current, as `GET /v1/nodes/NAME/catch-up` tells. So it also waits
for a volume that has no target, until its `--timeout`, and then exits with 7.

**Change a node's `cores`** in its config, and restart it as above. More cores add empty shards, which get
the new volumes. A node whose drives have no room for their logs runs without some of them, logs that, and tries again at its next start. With fewer, the surplus shards still run, on the CPUs that are left and on their own ports, and are
*retiring* (`retiring_shards` in `baton node show --json`): their replicas move away, which needs room for a second
copy of each while it moves. The first restart after they are empty drops them.

A removal also waits while the node has a copy that may be the last of some write: a [remnant](../docs/RECOVERY.md#remnants),
or a leftover of a volume that is not healthy. The command and `baton status` name those volumes. To give such
copies up, revoke the node. A node that is down when its last replica has moved is not asked what it holds.

## Drives

New data goes to the drives in turn, and more of it to the emptier ones. With more drives than `cores`, the logs move round them too.
A block device is sent discards for its wholly free slabs, at up to 640 MiB a second, and again after each start.

A controller approves as soon as each of the node's volumes has a whole, current copy on another node whose drives all work.
Those include any volume of which a move or a salvage may have left a copy there.
That is the usual case, and takes a second or so. The node then rebuilds what it has lost. A drive that is written off or removed is not
read or written again, until you `add` it, which empties it. The node keeps their ids and its number of shards in `roster` in `data`, and in `mounts` where each drive's file system was mounted.
A drive that seems blank is labelled only after the approval. If a start then finds that a shard lacks more than it had asked about, it asks again.
If it writes something off while `roster` is lost, it leaves out every used drive that it did not have then, until you `add` that.

## Volumes and images

- A volume grows while it is attached, but NBD tells a size only to a new connection. A running guest
  sees the new size once the disk is plugged in again, or after its next start. While the VM's host
  doesn't answer, the call gives 503: the volume has grown, and the host is told when it is back.
  Without a majority it gives 503 too. If the volume then shows `growing_to_bytes`, it grows by itself once it has one, unless the catalog is lost first.
- A VM's disks can't change during a migration, and its first disk stays until it is detached.
  If its host dies or stops answering while a disk is being added, a migration leaves that disk out: add it again afterwards.
  A disk that is salvaged during a migration leaves the VM. If that is its last, the migration ends as `unknown`: attach the VM again, and boot it afresh.
  A disk with no copy left can be deleted in the middle of a migration, which can then end. Its nodes must be up, removed or revoked.
- Import and export need `qemu-img`, and a user who may open the exports. Only a detached volume can
  be exported: [back up](../docs/BACKUPS.md) an attached one. Only the user who exports an image may read it.
- Import takes raw, qcow2, vmdk, vhdx, vhd and vdi, also within `.gz`, `.xz` and `.ova`. The format comes from `--format` or the file's name, never from its contents.
  It unpacks into `TMPDIR` or `/var/tmp`. `--disk` chooses among an OVA's disks, whose manifest is not checked.
- It refuses an image that names another file, other than an earlier backup in its folder. Flatten such an image with `qemu-img convert`, if you trust it.
  Unless the image is raw, it also refuses a device, and a file that anyone but you and root can write to: import a copy of it.
  Let nobody write to the image or its folder meanwhile: a change makes the import fail, but only once `qemu-img` has read it.
- It refuses any other archive or format, and names the command that unpacks it. A raw disk that only begins like one
  must be named `*.raw`. No command takes a URL for a path. An exported image lacks the sums of a backup.

## Moves

| Cause | When | Where to | Copies to one shard at a time |
| --- | --- | --- | --- |
| Its node is lost | After `grace_s` | A node that it fits on | `rebuilds_per_shard` |
| Its node is full, or over 90% | At once, until the node is under 90% | A node that it fits on, and that stays emptier | `rebuilds_per_shard` |
| Its node is being removed, or its shard is retiring | At once | A node that it fits on | Half as many, unless the node is down |
| It shares a rack needlessly | `hold_down_s` after the last fault | A node that it fits on | Half as many |
| It is busy, and its shard or its target's has 1.5 times the mean work | `hold_down_s` after the last fault, until that shard is down to 1.2 times | A shard below the mean, that ends up no busier | One |
| Its node is 10 points fuller than another | `hold_down_s` after the last fault | A node that ends up no fuller | One |

- A replica of under 64 MiB counts in part, so 64 empty ones count as one copy.
- A copy takes what writes leave of its links and drives, and there is no pace to set. On each shard, the volumes with the
  fewest copies go first. `baton status` gives the time left, at the pace of the last few seconds.
- A copy [fits](../docs/OPERATIONS.md#room) if it leaves its node at most 87% full. A node over 90% is not even given an empty replica.
- A shard's work is the requests that its targets serve, plus the writes that its replicas log. Under 2,000 a
  second it is left alone. Above 1.2 times the mean it first passes targets to followers, which copies nothing.
- For load's sake a volume never returns within half an hour to a shard that it has left.
- Each volume is judged by its own replicas. One that is degraded or unavailable delays no other.
- A move that is stuck stays in `rebuilding`, and counts against none of these limits.
- If a move's destination fills up or is lost, the volume goes back to its old replica. If that one is
  no good either, it goes to another node.
- An old replica is erased only once the three that are placed are current and [whole](../docs/RECOVERY.md#last-copies). So a volume that has lost
  one replica for good can't relieve the nodes of its other two.

Volumes with fewer copies get room first, then removals, then balancing.
Until an upgrade from version 18 is finalised, sparse volumes are taken for smaller than they are, and each controller counts only its own clones.
So a copy may be admitted that then has to wait.

## After a salvage, or a lost catalog

**The old volume is renamed `NAME.vID`,** such as `db.v7`. It keeps its snapshots and its attachment, and nothing waits for it while it has no majority.
If its other replicas were only cut off, or come back, it is an ordinary volume with all of its acknowledged writes. Delete it when you no longer want those.
That gets 503 until its lost nodes are back, removed or revoked.
If they come back rebooted, it waits only if the remnant has entries that they both lack, and that may have been acknowledged.
`baton status` then says so, and `baton node trust-disks` lets it go on without those entries. The remnant keeps them.

A volume has *ended* once its remaining replicas can make no majority: two of its three nodes are revoked, expelled, or back with empty disks.
Nothing waits for its log after that. So to delete a volume whose nodes are gone for good, revoke them first.

- **One node may be waiting for a [write-off](../docs/RECOVERY.md#a-failed-drive),** which it then gets as usual. If another disk is lost too, its drive may have a volume's last copy, so the rebuild waits.
  Bring that drive back, or give it up with `baton node drive write-off`.
- **A volume that has [ended](../docs/API.md) loses its name,** since its copies may be from before its deletion. They are listed under the name and id, such as `db.v17`, and so are their snapshots.
  The report names each. `baton volume salvage db` goes on from the best, and `baton volume delete db.v17` erases them.
- **A volume with no majority keeps its name.** If disks return that know more of it than the rebuild saw, the catalog counts as old again.
- **A call that was never answered, or got 503,** may be finished or undone. Repeat it. A connection whose migration had yet to begin counts as closed.
  If a deletion is undone after its name was used again, the earlier volume or snapshot gets its id as a suffix.
- **Ids and generations leap** by 2³², past any that an expelled node may know.

After a start, a controller holds calls until most nodes have confirmed its catalog, or for 3 s and until one has. So an old catalog passes
for current only if the controllers' `credentials/catalog.mark` went back with it, and every node that is up has been down since the backup, or lost power within a minute of it. It is found out when
the first other node connects, or by a volume or an attachment that it lacks. Meanwhile it closes no export whose volume still has the grant. **After restoring a controller's whole machine, start the nodes first.**

## Clones and reverts

- Clones share their image. Each shard of a node keeps one copy of it for all of its clones, until the last has gone. Beyond that, a clone takes only
  what is written to it, though its `used_bytes` counts both. A clone of a [remnant](../docs/RECOVERY.md#remnants) takes a full copy.
- A shard that lacks the image reserves its [room](../docs/OPERATIONS.md#room) at once, and a clone that does not fit gets 507.
- The snapshot and its volume can be deleted at any time. Their data stays until the clones are full.
- While it fills, a read of a block that it lacks waits for a replica of its source, or for one of its own that has the block.
  Nodes that are out of room for copies store nothing of it, and so fetch it again for later reads.
- What the source's drives fail to read gets EIO after 30 s, and is copied once they recover. The snapshot is kept until then.
  A fill that has stalled is in `baton status`, and [can be given up](../docs/RECOVERY.md#last-copies).
- A replica that is still filling is not whole. So a move of the clone ends, and a drive that it is on is written off, only once others have filled.

A revert is for a volume that is not attached. It takes effect at once, and the volume then refills
the changed blocks from the snapshot, as a clone does. Until the replicas that are up have done that,
another revert gets 503. So does a revert of a clone, until all three are full. It reserves room for the blocks that it will copy back, and gets 507 if two of its nodes lack that. All snapshots stay, later ones too, and the volume keeps its size. Revert each of
a VM's disks to the same snapshot.

## Cinder's connections

Once the source has let one disk go, the VM may be on either host. So it may if a deletion would abort the migration while the destination has other connections, and the source
writes nothing in the next 2 s: the VM may have moved with nobody reporting it. Then only the destination's write, or the end of one host's last connection, ends the
migration, and a volume that has lost all of its connections stays attached until that end. The source of an open migration gets no new connection.

## One lost packet

A host keeps one estimate of each path's round trip ([`flow/estimate.rs`](../crates/core/src/flow/estimate.rs)),
and all of its timers follow from that. The times here are those of a quick path.

1. **After 5 ms without a word, it pings** ([`agent/paths.rs`](../crates/core/src/agent/paths.rs)). The ping shows TCP
   the gap, and TCP resends at once.
2. **After 10 ms more, the paths race** ([`agent/route.rs`](../crates/core/src/agent/route.rs)). The host sends `Locate`
   to the target by way of each follower.
3. **If only a follower brings the answer, requests go that way,** and the unanswered ones are sent again. They go
   direct as soon as that path speaks. A target that is busy or stopped answers on no path, and is sent nothing twice.

## One command from a controller

1. **Each machine has one connection,** to the controller that it ranks first by rendezvous hashing
   ([`net/gateways.rs`](../crates/net/src/gateways.rs)). A node's shards share it
   ([`node/uplink.rs`](../crates/node/src/uplink.rs)).
2. **Controllers are connected to each other.** They find each other in the catalog
   ([`members/peers.rs`](../crates/control/src/members/peers.rs)). Each tells the others which members it
   has, and passes on their reports.
3. **A command goes through the member's gateway,** and its answer comes back the same way
   ([`members/switchboard.rs`](../crates/control/src/members/switchboard.rs)).
4. **If the gateway fails,** the machine dials the next in its ranking, and the command is sent again. A
   gateway counts as failed when its heartbeats stop. It stops them itself if it loses the catalog, or
   can't hear a controller that is alive.

## One change of members

1. **A call changes the catalog's rows,** and waits ([`members/registrar.rs`](../crates/control/src/members/registrar.rs)).
2. **A controller makes a roster of those rows,** and signs it. Changes that come meanwhile share the next one
   ([`members/publisher.rs`](../crates/control/src/members/publisher.rs)).
3. **The nodes flush it.** The call is answered once a majority has, both of the nodes before the change and of those after it.
4. **Hosts get only the entries that shut someone out.** Shards show those to whoever connects, so they spread with no controller
   ([`net/endpoint/revocations.rs`](../crates/net/src/endpoint/revocations.rs)).
