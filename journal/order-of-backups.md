# The order of backups

**Status:** current. It replaces the markers of [H191](bugs/H191-future-backups-must-all-go.md), which are still read.

## Problem

A restore by name, a standby and pruning all need a VM's newest backup. 0.3.0 went by dates, and corrected them with rules: markers written before and after each backup, a flag for clusters that take turns,
and three more rules in the follower. Sixteen bugs were about them, and four stayed open: [W451](bugs/W451-a-restore-takes-a-namesake.md), [W371](bugs/W371-a-future-backup-outranks-a-restored-vm.md),
[W380](bugs/W380-a-standby-of-0.2.0-takes-a-namesake.md) and [L277](bugs/L277-a-standby-whose-backups-are-deleted.md). Nothing recorded that a restored VM is the same VM, so a failover and a namesake looked alike.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| One number for each cluster, as in a vector clock | Each controller draws snapshots' numbers from a block of 1,024 of its own. They are in order only for one volume |
| Keep the markers, and add descent between clusters | Two orders, which must agree. Listing stays one request |
| **A partial order, worked out from the manifests** | Each backup and restore reads all of the VM's manifests. The sweep after each scheduled backup already did. A follower does so only when the listing has changed |
| Refuse a first backup under another cluster's name | After a failover from before version 21, or with a standby that lagged, the surviving VM would have no backups, on the worst day. Making the backup loses nothing |
| Let a standby follow its VM to another cluster | A trial restore, backed up once, would overwrite it, and it would then refuse the real VM |

## Decision

`backup/history.rs` knows two proofs: a shared volume's snapshot numbers, and the *descent* that a manifest records. It sorts by those from the newest down, and takes the latest date where they leave a choice.
Dates may decide within a cluster, unless the deciding one is in the future, or the snapshots' numbers say otherwise. They never decide between clusters. This machine's clock can only cause a refusal ([W382](bugs/W382-a-slow-clock-reorders-a-failover.md)).

A descent names the last backup of each other volume that this one follows, so it outlasts pruning. Its sources are the order in which one cluster made its backups, the passing of a volume's name,
the label of a restored volume, and `--supersedes`. A restore of an old backup takes the label of the newest of the same volumes, since it is meant to replace those too.

A standby's volumes carry the same label. So a promotion needs no repository, its record needs no new field, and a follower with read-only keys knows where a pruned backup stood.

Gone are `put_before`, `put_before_later`, `of_earlier_snapshots`, `finds_namesake`, `may_be_foreign_to`, `check_only_vm`, `check_same_vm` and `is_later`. The code is no shorter, but it is one function of the manifests, and needs no cluster to test.
`tests/order/stories.rs` plays 300 stories of up to three clusters, with a quarter of the dates in the future, against what truly happened.

## What went wrong

- Numbers alone would have made a fresh backup the older one after a whole cluster was put back, and pruning would have deleted it. Such a volume now gets a new identity.
- Backups of 0.2.0 can't be tied to a cluster once their link is pruned. To doubt them all would have made most old repositories need an id. So those that 0.3.0 had gone on from counted as its cluster's. That was [W555](bugs/W555-namesakes-from-0.2.0.md): the data that they share does tie them.
- A restore at first took the label of the newest backup that followed its own in any way. A tester's stories showed that this may be another VM's, which had taken the name since.
- Only dates in the future were doubted at first. The same stories found a slow clock, beside a late backup whose successor had been deleted.
