# W946: a cut-off controller's calls have no witness

## Status

Fixed, but for the calls of recovery. [A review](../attacks-on-limits.md#eighteen-more-arguments) has named a cure for those, which has not been built.
A controller that reaches no node has nowhere to record a call but its own machine, and a restore of that machine removes every trace.

## Who found it

An independent tester.

## How it showed

A controller that reached no node confirmed a host's maintenance, an undrain and a removal. Its machine was then restored from just before them. The calls were undone, and the catalog passed for current.

## Cause

A call waited for its two witnesses only while two racks or zones were up, so that recovery would work with fewer.

## Fix

The calls that only the catalog records, and that no recovery needs, now get 503 unless as many domains are in reach as the cluster has, up to two. Those are drains, undrains, removals, maintenance, settings, a replacement of the authority, and the withdrawal of an invitation.
The change is made all the same, so no way on is barred. A repeat confirms it.

Calls of recovery, such as an invitation or a salvage, are still confirmed without witnesses. After a restore, `catalog rebuild --force` covers those.

## What it cost

Those calls fail while all racks or zones but one are out of reach.

## Tests

`a_controller_that_reaches_one_rack_confirms_only_the_calls_that_recovery_needs`, and the case [`cut_off_controller_has_no_witness`](../../crates/baton/tests/cases/cut_off_controller_has_no_witness.sh).

`a_restore_does_not_undo_a_cut_off_controllers_invitation_unnoticed` is expected to fail.
