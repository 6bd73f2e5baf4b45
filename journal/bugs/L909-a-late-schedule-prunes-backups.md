# L909: a late schedule prunes backups

## Status

Fixed for the command line's calls that can lose data. A program that sends no guard is still exposed.
Nothing in such a call tells a late copy from a new one, and to refuse it would break each program that follows the guides of 0.4.0.

## Who found it

An independent tester.

## How it showed

A proxy held `backup schedule --keep-last 1` until its caller had given up, and had set a rule that keeps 100. The late call put the old rule back, and five of six backups were pruned.

## Cause

Setting a schedule took no guard. Nor did revoking, removing a node, `expel-lost`, or adding and removing a drive. With an old catalog, the command line approved a write-off without its id.

## Fix

A schedule is set only if it replaces the one that the call names. The calls on members and drives name the cluster's revision, which is the version that every change of the roster already draws. So the guard needs no new format.
A change of a node's drives and the deletion of a schedule draw one too. Our client reads the guard, sends it, and after `changed` looks again, since its caller is then still waiting.

A revision for each node would be refused less often, but needs a new version, and covers no host. A deadline would not have stopped a call that is three seconds late.

Drains of nodes, racks, zones and drives, a host's maintenance and the shared settings take the same guard. A call with several commits checks each against the revision that its last one has left.

No attempt was made for inviting, withdrawing an invitation, closing a remnant's export, or the `catalog` calls, which must work without a revision. A drain of a node that is drained already draws no revision, so it does not stop an undrain from before it.

## What it cost

One or two more requests for each such command. At first the client sent the call unguarded after 16 refusals in a row. It now fails with `changed` after 1,024.

## Tests

`a_late_schedule_spares_a_later_one_and_does_not_undo_a_deletion` and `a_late_call_on_a_member_or_a_drive_is_refused_once_the_cluster_has_changed`.

`a_late_drain_or_setting_does_not_undo_a_later_one`. `a_late_schedule_with_no_guard_spares_a_later_one` is expected to fail.
