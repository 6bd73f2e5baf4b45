# K22: a hostile destination took a disk from the source of an aborted migration

**Status:** fixed. A migration that began at version 18 or 19 is covered once its volumes' nodes run this release.

## How it showed

The review of 0.2.0 found it by reading. On real processes, a destination claimed a VM's second disk and not its lead. The abort got 200, and the source's next write to that disk got EPERM (P5).

## Cause

Each volume's log took the offered host's `Claim` by itself. Only the agent made sure that the lead was claimed first.

## Fix

The other disks take a host's claim only with [a key that the lead's claim gives](../locked-claims.md).

## Tests

`an_abort_leaves_the_source_a_disk_that_the_destination_claimed_out_of_turn`, and `an_agent_that_restarts_between_its_claims_gets_the_leads_key_again`. The simulator's migrations are locked too.
`an_abort_leaves_the_source_its_disks_in_a_migration_that_began_at_version_19` and `a_migration_that_began_at_version_19_switches_on_the_destinations_first_write` cover those that have no lock.

## Cost

It needs version 20: the records `Lock` and `ClaimWithKey`, and a field of a volume's state. With several disks, `begin` takes two more commits.

## What a tester of the fix found

About 6,400 migrations of three disks gave no wrong answer, with late writes, racing aborts and kills, on new, mixed and finalising clusters. No hostile destination was run. The fix brought in T103.

## Versions 18 and 19

[No member serves at those versions](../old-versions-wait.md), but a migration that was offered then has no lock, and a log at version 20 takes none after the offer.
So a target does not log a host's claim of such a VM's later disks, which it knows by the offer's label. A controller claims them, once it has seen the lead's claim. That changes no record.

In such a migration, writes to the later disks wait for `switch`, `finish` or the reconciler's next look, which is about 4 s. With no controller they wait for one.

Holding the upgrade until those migrations end was the other option. The cluster serves nothing while it waits, so the operator would have had to put the old release back.
