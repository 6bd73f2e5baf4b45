# W382: a slow clock made a failed-over VM's backups the oldest

## How it showed

The tester of [W371](W371-a-future-backup-outranks-a-restored-vm.md)'s fix found it, so no release has it. After a failover, an old snapshot of the first cluster was backed up from a machine whose clock was behind. A restore with no id then gave data from before the failover (C8, D6).

## Cause

That fix took another cluster's backup for misdated if its date was in the command's future.

## Fix

That part was undone. One clock can't tell which of two is wrong.

## Tests

W371's marked test fails if that rule returns, since it would then pass.

## Cost

W371 stays open between two clusters.

## What a tester of the fix found

The finder's script passed.
