# What the fixes before 0.1.0 changed

**Status:** true of release 0.1.0. [The changelog](../CHANGELOG.md) has what came later. These are the changes of behaviour that [the bugs' fixes](README.md#bugs) brought.

What keeping last copies has changed:

- An old replica is erased, a drive is written off and a clone lets go of its snapshot only once other copies are whole. Moves of a volume that is filling or lacks a block wait, and so does `node remove`.
  `baton status` says what waits, and `baton volume write-off` gives it up.
- A salvage needs `--accept-part-built` for a copy that is still filling, or has trims from beyond its log.
- `volume salvage` needs `--others-are-stopped` if neither the volume's host nor its other two nodes answer. A snapshot that the copy took at another instant is lost, and no longer changes.
- After a reboot, a write-off is approved though the volumes wait for its node, if that node's logs can be read or its drive is empty. `baton status` names the clones that wait with their source.
- A clone's fill stalls, and waits for that command, if its snapshot lacks blocks and the source has been salvaged since it was taken.
- A volume is degraded from the moment that damage is found, and while its fill has stalled.

What mending the command line and the recipes has changed:

- QEMU's options give each disk a PCI address, and have room for 23 disks. An attachment shows each volume's `slots`.
- `volume import` no longer guesses a format, and refuses data files, and backing files other than a backup's own chain. It refuses a qcow2 image that another user can write to.
- Exported images and backups have mode 0600. Import, export and backup need `/proc`.
- What is stored has keyed BLAKE3 sums in place of CRCs, which costs some CPU for each block. A start reads its logs twice.
- The Cinder driver names an attachment `INSTANCE.PROJECT`. An instance's volumes of two projects no longer switch as one.
- `cores` is at most 254. A start asks for a write-off if a drive that may have a shard's latest root can't read it.
- Under Cinder, the rollback of a VM that is not writing takes 2 s longer, and ends only with the destination's last attachment.
- If a log blocks, lines beyond 4 MiB are dropped and counted, those of the audit log too.
- While a drive fails its writes, a node's other drives may take more than their shares of `capacity`. One that refuses data stays `failing` until it takes some.
- A node counts at least 64 KiB as used for each MiB that was changed between two snapshots, even if it was trimmed.
- A full node that has fallen behind frees the room of deleted snapshots. Once a snapshot is taken or deleted, a salvage from its copy alone needs `--accept-part-built`.
- A node whose folder is at a disk quota is full, with no warning before. Set `capacity` below the quota.
- A revert that its nodes lack room for gets 507. Reads of a filling clone or a reverted volume no longer get ENOSPC.
- A growth that got 503 is completed by itself, and shows as `growing_to_bytes` until then.
- A migration whose disks were all salvaged while it was open ends in a fifth state, `unknown`. Its calls get 409.
- Deleting a volume or a snapshot gets 503 until most of its own nodes have heard of it, or any nodes of two racks. With one rack, two nodes will do. `GET /v1/nodes/NAME/drives` gets 503 while that node doesn't answer.
- A revocation gets 503 until nodes of two racks have saved it, a node's too. So does the deletion of a volume that two rebuilds have missed, until the absent nodes are back or revoked. For ten minutes after a rebuilt catalog comes into use, an unknown host gets 503 and not 404.
- A disk can leave a silent host while another waits to join it.
- A deleted volume or snapshot that a rebuild has brought back is no longer erased by a later one once it has been used.
- An incomplete rebuild keeps every volume that the old catalog has. It serves no replicas from before a salvage that the catalog or any node in reach knows of.
- `baton status` names the hosts whose requests have waited for over 10 s.
- A failed election is tried again later on slow drives, and writes pause during each try to replace a sick target.
- On slow drives, a transfer of a target waits up to 2.3 s longer for its successor's vote, and an election whose candidate has died is tried again at once.
- A sudden delay on every link makes no node count as sick, whichever of them measures it first.
- A connection that loses packets with a round trip of 100 ms or more changes from CUBIC to BBR, if the kernel has that and allows it.
- A read that the target can't mend, for want of room or on a bad drive, is answered with other replicas' blocks.
- On drives that are late by 50 ms or more, a volume keeps up to 15 MiB in flight, so that long writes end within 10 s.
- A start after a crash under load no longer reads its last writes block by block.
- Overloaded drives are shared more evenly among disks, and nearly full nodes with slow flushes stall less.
- Bursts of load move a volume's target once, however far apart they are.
- A read that the target's drive holds for a second is asked of quicker replicas.
- A migration's destination stays stopped until its source has let go, in both recipes. That lengthens the blackout by a command or three.
- A qcow2 export is compared with its volume before it gets its name, which reads the data twice.
- A host that is short of bandwidth or CPU slows its quick disks for the sake of its slow ones. One that is 100 ms from its nodes goes round a cut path 2 to 7 s later.
- A path with the wrong MTU counts as cut, since greetings fill a packet.
- A connection that keeps losing packets is not dialled again for a few in a row, and from Linux 6.15 on it repeats them sooner.
- A migration can hold its destination's writes until `switch`. The script for libvirt does so with `--postcopy`, and refuses a domain whose name is a number.
- A socket's name has its cluster in it. The audit log has a second line for each change, as it begins.
- `node drain` counts on no full or failing node, asks again once the targets have left, and refuses a node that is being removed.
- A volume whose clones are filling moves one replica at a time. A short read of such a clone fetches only its own blocks.
- A volume that Cinder copies from another backend is thick.
- After `baton invite --again`, the name's old key is shut out once the new one has connected, unless it was lost with the catalog. Back up a controller's credentials anew after it has joined again.
- `baton up` goes on without revoked members. `node remove` ends though the node's drive is dead. The API follows a change of a host's `sockets`.
- A block device holds its writes while its volume is full.
- In the lists of attachments and migrations, an item whose switch can't be looked into has `unconfirmed`.
- A start that waits for a write-off labels no blank drive, and keeps reading its logs. One whose drive garbles its reads waits, and cuts no log.
- A damaged block in a log keeps its segment until it is repaired or overwritten, or its drive is drained. A node whose room such segments take is full, and refuses writes.
- A map page that reads wrong is kept until other replicas can replace it. A block that does so on every replica keeps its part of a deleted snapshot, and stalls a fill until it is overwritten or the fill is written off.
- A fill gives a block up only once all three replicas of its source have. While one of them is away, it stalls.
- An invitation ends when the token of the admin who made it is changed.
- A machine whose name has joined again elsewhere is still certified, until its successor connects.
- A salvage asks for `--others-are-stopped` also if a node answers with no copy, or the host has joined again.
- The script for libvirt moves no guest that is still arriving by post-copy, and waits for a controller while writes are held.
- Cinder connects a volume that was given to a shelved server.
- A drain's later checks can't undo an undrain. An import that may have left its volume exits with 1. `trust-disks` says so if it needs the catalog.
- A controller that joins again on a blank machine replaces its member of etcd.
- A rebuild without some node is incomplete if a host shows that a volume may have been salvaged there. A node that brings a salvage back calls for another rebuild.
