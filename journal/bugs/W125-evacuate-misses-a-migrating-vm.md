# W125: `host evacuate` called a host empty while a VM ran there

## How it showed

A tester of clients moved an idle guest while the controller was down, so that its migration stayed open. Evacuating the destination then exited with 0.

## Cause

The command went by the attachment's host, which is the disks' owner. A guest runs at the destination before the switch, and in post-copy needs its source after it.

## Fix

Until its migration has ended, a VM counts as being at both ends. So does one whose migration can't be looked into.

## Test

`neither_end_of_an_unsettled_migration_is_called_empty`.

## Cost

One call at the end for each migration that is under way in the cluster.

## What a tester of the fix found

The exit code was right at both ends and at a third host, in every state of a migration.
