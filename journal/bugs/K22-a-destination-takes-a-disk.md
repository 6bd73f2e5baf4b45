# K22: a hostile destination took a disk from the source of an aborted migration

**Status:** fixed for migrations that begin at version 20 or later, and open for older ones.

## How it showed

The review of 0.2.0 found it by reading. On real processes, a destination claimed a VM's second disk and not its lead. The abort got 200, and the source's next write to that disk got EPERM (P5).

## Cause

Each volume's log took the offered host's `Claim` by itself. Only the agent made sure that the lead was claimed first.

## Fix

The other disks take a host's claim only with [a key that the lead's claim gives](../locked-claims.md).

## Tests

`an_abort_leaves_the_source_a_disk_that_the_destination_claimed_out_of_turn`, and `an_agent_that_restarts_between_its_claims_gets_the_leads_key_again`. The simulator's migrations are locked too.
`an_abort_leaves_the_source_its_disks_in_a_migration_that_began_at_version_19` shows what remains, and is expected to fail.

## Cost

It needs version 20: the records `Lock` and `ClaimWithKey`, and a field of a volume's state. With several disks, `begin` takes two more commits.

## What a tester of the fix found

About 6,400 migrations of three disks gave no wrong answer, with late writes, racing aborts and kills, on new, mixed and finalising clusters. No hostile destination was run. The fix brought in T103.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). A migration that was offered at those versions stays without a lock, and that part is open. `an_abort_leaves_the_source_its_disks_after_an_upgrade_from_19` tests the rest.
