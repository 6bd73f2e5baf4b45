# A backup job changes in the commit that changes its VM

## Status

Current.

## Problem

A stopped VM's last backup was patched three times (L906, L1162, L1163), and a tester then found four more ways to spoil it (L1272, L1273, L1274, L1279).
A job learnt of a detach from a survey, up to a minute late, and guessed from what was left. The worker guessed in turn why a backup was due.

## Options

They were weighed by reading, against the testers' cases. None was measured.

| Option | Against it |
| --- | --- |
| Nothing cancels a last backup: make it of whatever is left | A VM whose root is deleted gets a newest backup without a root, which a restore by name then takes |
| Keep the debt on each volume, with no job | A backup is of a VM, so something must still group the volumes and name them |
| Back a replaced VM up under a new name | A full copy, under a name that nobody looks for |
| Update the job in each commit that changes the VM | A detach reads three more rows, and may contend with a worker's renewal |

## Decision

The last. One function, `note_disks`, runs in the commit in which disks join or leave, and a salvage's commit passes a volume's place on.
The survey is left with changes of schedules, and with volumes that are deleted or given away.

The controller also tells the worker whether the period has had its backup. Any further one pushes out no regular one, whatever has made it due.

## What went wrong

A VM that starts one disk at a time then had no regular backup of its second disk, so a stop could prune that disk's only good one. A volume's first backup now counts as regular.
