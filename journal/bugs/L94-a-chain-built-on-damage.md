# L94: a qcow2 backup built on a damaged chain

**Status:** fixed.

## Problem

It was found by looking for L79's mistake elsewhere. `snapshot backup --since` took the chain's sum from its label, and read none of its data.
After a changed byte in an earlier file it exited with 0, and the new backup did not restore.

## Decision

It checks the whole chain against its sums first, and refuses a damaged one. No later file can mend a chain, so checking only a share each time would not do.

**Tests:** `backup_sums::a_backup_does_not_build_on_a_damaged_chain`.

**Cost:** Each incremental backup reads its whole chain from the folder. From the cluster it still reads only the changes.

## What a tester of the fix found

A chain of seven links from three releases verified, and rot in any link was refused.
