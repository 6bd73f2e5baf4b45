# W294: a late `begin` is carried out after another migration's abort

## How it showed

The reviewer of [W7](W7-forgotten-migrations.md) found it by reading. The late call opens a migration that nobody ends, and that blocks the next until it is aborted (N11). It moves no ownership.

## Cause

An abort leaves the attachment's `generation` as it was. So the late call is byte for byte that of a program which tries again, and must succeed (U1).

## Fix

An attachment has a `revision`: its generation, or that of its last aborted migration if that is later. `begin` takes `if_revision`, and `baton migration begin` sends it.
A rebuild recovers it from the volumes' labels.

A first fix used the highest generation that had been offered, and was undone. A rebuild raises that number, so attachments differed afterwards (O6).

## Tests

`a_beginning_that_arrives_after_another_migration_was_aborted_does_nothing`.

## Cost

A field in the attachment's row, from version 20. Before that, or with `if_generation` alone, the late call still can't be told from a new try.
`a_late_beginning_does_nothing_in_version_19_either` showed that.

## What a tester of the fix found

A late `begin` got 409 after an abort, a rebuild, a disk's removal and a finished move. Repeats, 0.2.0's command line and an unfinalised cluster all work.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.

## The limit

A call with no guard [can't be told from a new one](../attacks-on-limits.md), so that is a [limit](../../docs/LIMITS.md#answers). `a_late_call_without_its_guard_acts_on_whatever_has_the_name` shows it.

## What is left

That breaks a promise, so it is [a known issue](../promises-settled.md) with no known fix. `a_late_beginning_does_nothing_without_a_revision_either` is expected to fail.
