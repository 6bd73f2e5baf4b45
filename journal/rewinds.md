# Rewinds

**Status:** current.

## Problem

A revert copies the snapshot's blocks into the top layer, and frees nothing until it has copied them all. On full nodes, one that undoes a trim never ends ([W225](bugs/W225-a-revert-undoes-a-trim-on-full-nodes.md)).
A standby's promotion can't be refused for that, and always reverts to the newest snapshot.

## Options

| Option | Verdict |
| --- | --- |
| Let the copy take a full node's margin | Built, and undone. A trim of 48 MiB filled 7, and gave another volume ENOSPC. A revert that copies [now does so](bugs/W225-a-revert-undoes-a-trim-on-full-nodes.md) if all of it fits |
| Free each extent's old blocks as soon as it is filled | Not built. Other replicas read the snapshot from this one |
| Drop the layers above the snapshot | Chosen. It needs no room and no I/O, but only the newest snapshot allows it |

## Decision

`Record::Rewind` drops those layers. That breaks the rule that a block's highest version wins, so the state lists the spans of the log that are void ([`undone.rs`](../crates/proto/src/undone.rs)). Three things follow from that list:

- **A replica that skips a rewind drops the same layers** as it takes the state. A snapshot is kept until it is rewound to, so whoever has a void version has a layer that begins at that snapshot.
- **A patch from a replica that has yet to apply a rewind loses its void blocks.** To refuse the patch would be simpler, but its source may have the last copy of an older block, and no way to catch up.
- **A gap within a void span is closed,** since there is nothing to fetch.

A rewind to an older snapshot takes in the spans after it, so the list grows only with the snapshots that were rewound to. It keeps those that a member has yet to apply, up to 32,768, and the last 256 in any case. A member that has missed more is frozen and rebuilt, as one is that has missed too many epochs.

The controller asks for a rewind if the target's state allows one. If a snapshot is taken in between, the record is refused, and the call begins again. It never falls back to a copy for which no room was counted.

## What went wrong

The simulator's judge of catch-ups demanded that the list of changed extents have every acknowledged write. Four of 800 seeds failed on writes that had been undone.

## What a tester found

Some 1,800 reverts to the newest snapshot were mixed with other reverts, clones and deletions, while a node was killed, paused, rebooted or emptied. Most were on nearly full nodes, and with loose blocks. Every sector that was read was right.
