# W1541: an earlier VM's last backup passed for the newest

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The repository was away while a new VM took a name. Then the new VM was backed up, and the earlier one after it. Until the next backup, a full one, a restore and a promotion gave the earlier VM.

## Cause

A backup followed all that its cluster had made of that name, and deleted the other snapshots.

## Fix

The claim names the volumes of the later VMs, even of those that are gone. The manifest puts the backup before all of theirs, as it does for a late `--snapshot`. The present VM keeps its base.

## What it cost

A field in the answer to a claim, and one in a job's row. A worker of 0.4.0 ignores it, so the present VM is still backed up once more.

## Tests

`an_earlier_vms_last_backup_is_whole_and_comes_before_its_namesakes`.
