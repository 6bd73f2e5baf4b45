# L131: a backup of one disk ended L93's guard, and cost a standby the others

**Status:** fixed.

## Problem

A tester of repositories backed up one disk of a stopped VM with `--snapshot`, as the refusal advises. Plain backups of that disk then passed, and the standby's promotion deleted the other disk. Both took the newest manifest for the whole VM.

## Decision

A manifest lists the volumes that it leaves out: those of the VM's last backup that are still its own. The guard counts them. A follower applies the newest backup that leaves out none, and warns of later ones. Keeping the other disk as it was would have promoted disks of different instants.

**Tests:** `repositories::faults::a_backup_of_one_disk_neither_ends_that_guard_nor_costs_a_standby_the_others`.

**Cost:** A standby falls behind while only such backups are made. Release 0.2.0 neither writes nor reads the field, so its backups count as whole.
