# H176: a disk that was new at each boot ended all pruning

**Status:** fixed.

## Problem

A tester of repositories replaced a VM's swap volume at each boot. Since the fix of L78 the rules kept each volume's backups, so 12 of 12 stayed, in silence.

## Decision

A volume counts no more once it has been replaced, and its replacement too, while the VM kept its first disk. A replacement is a new volume with the same name. The same place and size counted too, until [L200](L200-place-and-size-are-a-guess.md). So a deleted VM's backups stay, as do those of a disk that was removed, or replaced once. Pruning names each backup that it keeps only for a volume that a living VM has lost.

**Tests:** `a_disk_that_is_new_at_each_boot_keeps_no_backups_but_a_deleted_vm_does`.

**Cost:** A data disk that is replaced twice looks like a scratch disk, and its backups expire by the VM's rules, as in 0.2.0. A first disk that is new at each boot looks like a new VM, whose backups stay until they are deleted.
