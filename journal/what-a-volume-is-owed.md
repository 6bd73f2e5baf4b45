# Each volume that leaves a VM is owed a backup

## Status

Current. It adds to [the job that follows its VM](a-backup-job-follows-its-vm.md).

## Problem

A debt belonged to a VM's stop. It ended when any volume of that stop was deleted (L906), and a log had it only for the disks that left last, only if they could be reached, and only for one VM of a name (L1273, L1279).

## Options

They were weighed by reading. None was measured.

| Option | Against it |
| --- | --- |
| Snapshot the whole VM before one of its volumes is deleted or given away | Those calls would wait for the VM's other volumes, and a deleted volume's room would stay taken while no worker runs |
| Fill a lost disk in from the backup before | The backup would not be of one instant |
| Have each survey ask every detached volume | A call for each, every few seconds |
| Label each volume as it leaves, and have each survey compare the labels with the jobs | One more set in a job's row, and one more commit for each unplugged disk |

## Decision

The last. A volume's log says that it is owed a backup from its leaving until a backup has it. A survey writes what is missing: for a salvaged volume, for one that left before version 22, and for one that was away when its debt was settled.
A rebuild needs nothing else. It groups a name's volumes by generation, and takes earlier groups for namesakes.

A VM that has lost some volumes gets a backup of the rest, with the lost ones in `left_out`. So no restore by name and no standby takes it for the whole VM, and pruning keeps the last whole one.

## What went wrong

Such a backup stands between two boots of a VM whose scratch disk is deleted at each stop. The rule for scratch disks looked only at the next backup, so H176 would have returned. It now passes over those that leave the disk out.

A disk that was unplugged before a later one was plugged in has an earlier generation. After a rebuild it may get a backup by itself, which the VM's own then follows.
