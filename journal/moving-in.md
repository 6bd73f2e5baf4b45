# Knowing which disks `move-in` has moved

**Status:** current.

## Problem

The definition must get a disk's volume once that disk has switched, even if the run that switched it was killed. No other disk may change.
But libvirt forgets the old source at the switch, and corrects the definition itself only if the target is the same there.

## Options

| Option | Why not |
| --- | --- |
| Rewrite each disk that is on a volume, by its target, as 0.4.0 did | It [strips formats](bugs/L914-move-in-strips-a-volumes-format.md), and [misses a renamed disk](bugs/L915-move-in-leaves-the-old-image-in-the-definition.md) |
| Change the definition before the switch | A copy that is in step still lags, so a guest that stops then boots without its last writes |
| Refuse any definition that differs from the running domain | An edit can come after a run has been killed, and the next run could then correct nothing |
| Note the moves in the definition | `virsh define` replaces it, notes and all |
| Note them in the running domain's metadata | Chosen |

## Decision

Before it copies, the command notes each old source and its export in the running domain. That lasts as long as the QEMU that can say whether the disk has switched, and needs no controller.

Every run begins and ends by settling. It asks QEMU which noted disks are on their volumes, replaces those sources in the definition, and reads that back. The notes go once all three agree.

A disk that the definition lacks may have been plugged in, and can move. But if the definition also has a disk that the guest lacks, that may be the same data under another name, and the command refuses.

## What went wrong

See [L870](bugs/L870-libvirt-misses-a-switch.md) for a switch that libvirt misses. If the guest stops after a switch and before any run has settled it, the notes go with it, and the operator must look.
