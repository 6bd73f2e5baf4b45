# Attacks on the arguments that no fix is possible

**Status:** current. The verdicts are model-labelled, and come from reading unless a test is named.

## Problem

Nine bugs were to become limits, each by an argument that nothing could mend it. [The last such review](admitted-limits.md) refuted 19 arguments of 60, mostly for calling a fix impossible that was only costly. So a reader who had written none of these attacked each.

## Options

| Bug | The argument | The attacks | Verdict |
| --- | --- | --- | --- |
| [W237](bugs/W237-a-write-dropped-after-finish.md) | A paused agent finds the same bytes whether its client wrote before `finish` or after | epoll lists sockets as they became ready, but the controller's link is ready with heartbeats long before. An agent that is cut off knows when the write came, but can't ask the log until later | Stands |
| [L271](bugs/L271-late-deletions-of-namesakes.md), [W294](bugs/W294-a-late-beginning-after-an-abort.md) | A late call with no guard is byte for byte a new one | A date in the call would rest a promise on clocks. Refusing unguarded calls would break every program that follows the guides | Stands |
| The same | Every client of ours sends the guards | See below | False in three places |
| [W271](bugs/W271-eio-for-a-sector-that-recovers.md) | A dead sector and one that will recover answer alike | True of one sector. But the bug's own test fails *every* read of the drive, and the store's probe only writes. Reading back a label would tell that drive from a dead sector | Stands for a sector; falls for a drive |
| [W315](bugs/W315-a-trim-of-sectors-needs-room.md) | The edge of a trim is an ordinary write | It need not be. A mask of zeroed sectors over the old block would cost what a scattered trim does, and a follower that lacks the block could log it too. NBD also lets a trim be ignored, but our promise does not | Falls: it is costly, with a new format |
| [W319](bugs/W319-enospc-while-a-replica-is-away.md) | After a long absence a write has one place to go, so it must wait or fail | One copy breaks P1. A rebuild at once would shorten the wait, but needs a spare node with room, and does not bound it. Waiting for good gives no wrong answer, but QEMU could then neither pause nor move the guest | Stands, as a choice between two broken promises |
| [W340](bugs/W340-a-wrong-block-passes-by-chance.md) | Some wrong block has the right sum | Comparing two replicas at each read would double its cost, to improve on one chance in 2^64 | Stands |
| [L233](bugs/L233-a-backup-builds-on-unread-rot.md) | Damage beyond the parity shows only in reading | A bucket's stored checksum says what was written, and not what is there. Reading all in each backup would still miss what rots a moment later | Stands |
| Two old disks | The write is then nowhere | The owner's agent is a witness for free. It is used already: a target that lacks what the owner has seen stops. With that gone too, the disks look as after any reboot | Stands |
| A machine that goes back with its memory, or whose disk has run elsewhere | It is in every byte a node that was paused | The kernel's event for a new VM generation would narrow that. It comes after the node has resumed, and only some hypervisors send it | Stands |

### Who sends no guard

| Caller | Call | Harm of a late copy |
| --- | --- | --- |
| `backup create` | The deletion of a snapshot whose name it was about to use | It would delete the new snapshot. It now sends `if_id=0` |
| `node drive write-off`, while the catalog is old | The approval, since the request's id can't be read then | It approves a later request of that node |
| The Cinder driver | The end of a connection | None: it uses no name twice |
| Restores, imports, exports and standbys | The end of their own attachments | None, for the same reason |

Calls that the API's table leaves out take no guard at all. Of those, setting a schedule can destroy: a late one puts back its rules for pruning. So can `trust-disks`, and a removal or revocation with `accept_data_loss`.

## Decision

What stands is in [the limits](../docs/LIMITS.md), once its narrowing is built. W271 and W315 stayed known issues until they were fixed.

## What went wrong

Both arguments that fell were true of the case that their authors had in mind, and said to be true of the whole bug.

## Eighteen more arguments

These verdicts are model-labelled too, and no cure was built or tried. None of the arguments stands whole. Most name a cure themselves, and reject it for its cost.
A bug whose argument falls is open with a costly fix, and should not be listed as having no known one.

| Bug | Verdict | The cure, and its cost |
| --- | --- | --- |
| [L904](bugs/L904-a-twice-restored-disk-passed-for-scratch.md) | Falls | Keep the last backup of each replaced disk, unless the operator has called it scratch. That costs room, and H176's test must give that word. |
| [L908](bugs/L908-a-half-mirrored-disk-is-backed-up.md) | Stands for plain QEMU; falls for libvirt | libvirt shows a running copy job, so the agent can mark its destination as unfinished. With plain QEMU the volume is just what a guest has written. |
| [L913](bugs/L913-a-rebuild-gives-up-a-remnant.md) | Falls | Deposit before a salvage is answered. In a rebuild, ask for the flag only if no deposit shows that this release has led. So few expulsions need it. |
| [L918](bugs/L918-a-dead-writers-write-is-sent-again-late.md) | Falls | No count can tell, but the device need not be kept. If a connection is lost with a write in flight, retire the device, as a renewal does. Its users then get EIO. |
| [L921](bugs/L921-a-guest-ends-unseen-and-its-held-write-lands.md) | Falls | With no hook, renew a held generation's devices whenever the agent has not watched their guest throughout. A guest that arrived meanwhile gets EIO, which the fix accepts already in a rarer case. |
| [L923](bugs/L923-a-new-disk-takes-a-removed-ones-pci-slot.md) | Falls | Refuse a used address until the VM has restarted, or a caller says that the guest has let go. Only a VM that has had 23 disks in one run pays. |
| [L925](bugs/L925-before-finalising-a-write-off-reads-no-other-copy.md) | Falls | At version 20, ask for `accept_data_loss` where the other copies can't be read. The dead node can still be removed, and nothing goes unasked. |
| [L926](bugs/L926-drives-of-zeros-and-a-guests-stale-memory.md) | Falls | The ring can't tell, but a word outside it can. The destination starts only once the source has recorded, in the volume's log, that QEMU's connection outlived the last stop. A sound guest is refused if its source dies just then. |
| [L1143](bugs/L1143-two-machines-share-a-generation.md) | Falls | Give a host's attachments new generations if it joins with no mark, or after a session with none. That fences the guests of a host that has only lost its data folder. |
| [W933](bugs/W933-a-broken-image-is-imported.md) | Falls | Refuse a raw pipe that states no length, unless it has `--size` or a flag that vouches for it. Scripts that pipe such images must change. |
| [W934](bugs/W934-a-growth-does-not-follow-a-migration.md) | Falls, but for a guest that has made no request | The note needs only to differ, so let it hold a count of growths in place of a size. That count, and the exact size, need a new field in the target's answer. An unused ring has no safe place for a note. |
| [W946](bugs/W946-a-cut-off-controllers-calls-have-no-witness.md) | Falls | No trace is possible, but the call need not be confirmed. Carry it out, give its result, and say that it has no witness, as the other calls do with 503. |
| [W1565](bugs/W1565-a-failed-migration-fences-an-idle-guest.md) | Falls | Under KubeVirt, hold an idle source's destination for the attacher's call, as a busy one's is. Such a switch then needs a controller. |
| [W1566](bugs/W1566-an-overwrite-needs-room.md) | Falls | Charge each replica for every block of its volume, whether it has it or not, and refuse new data that one of them could not take. One full node then stops its volumes' growth. A held write would not wait for good either, if the third node returns or is rebuilt. |
| [H1563](bugs/H1563-a-fenced-guests-requests-are-never-answered.md) | Stands for plain QEMU; falls for libvirt | The agent can have libvirt pause the fenced guest, which is how NBD ends too. With plain QEMU the only choice is between a wait and an error. |
| [H1567](bugs/H1567-a-revert-waits-for-room.md) | Falls | Keep the room from the moment that the revert is accepted. Guests then get ENOSPC for new data sooner, as on any node that is fuller. |
| [T1560](bugs/T1560-reads-wait-behind-a-write-that-lacks-room.md) | Falls | Report out of order once a write is held, and record the unanswered requests in the volume's log as the ring stops. Or refuse to migrate that guest meanwhile. A ring that is full of held writes still stalls, as in H347. |
| [L1564](bugs/L1564-one-rack-acknowledges-alone.md) | Falls | Demand a copy in each rack. The loss of the rack with two replicas stops the volume already, so the new cost is a stop at the loss of the other, until an operator waives the rule. |

The cheapest are those of L913, L925, W933 and L904, and all four guard against lost or wrong data.
