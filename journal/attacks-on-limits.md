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
