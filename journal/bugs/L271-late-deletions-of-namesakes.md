# L271: a late deletion ended a later connection, schedule or standby of that name

## How it showed

A reviewer of the admitted limits found it by reading. A call that a proxy delivered late disconnected a running VM's disk, or stopped its backups (A8). The Cinder driver was safe, since it uses no name twice.

## Cause

These calls took no `if_*`, and connections and schedules had no ids.

## Fix

From version 20 on, a connection and a schedule get a random id, which their deletions take as `if_id`. One with no id counts as 0. A connection's id goes in its volume's label too, for a rebuild.
A schedule gets a new id whenever it is set, even unchanged, since whoever sets it again wants it to stay.
A standby's id is a word, so its deletion names a digest of that, and its revision.

The command line names what it has just found, or else id 0. It names no schedule or standby before finalising, since 0.2.0's controller refuses that.
0.2.0's command line refuses a schedule with an unknown field. So only a new `GET` of the one schedule shows its id.

A first try used plain fields, which changed version 18's samples. They are `Since<20, _>`.

## Tests

`a_late_deletion_spares_a_later_connection_of_that_name`, `a_late_copy_of_the_command_lines_disconnect…`, `a_late_deletion_spares_a_later_schedule` and `a_late_deletion_spares_a_later_standby…`.

## Cost

Two more reads in each of those commands. Ending a connection from before a salvage lists all attachments. Setting an unchanged schedule needs most nodes, as a change does.
A cluster that is not finalised has no such guard.

## What a tester of the fix found

Stale ids of connections and schedules got 409. Mixed releases, a rollback, finalising, rebuilds and a salvage all worked. A standby's late deletion was not tried.

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.

## The limit

A call with no guard [can't be told from a new one](../attacks-on-limits.md), so that is a [limit](../../docs/LIMITS.md#answers). `a_late_call_without_its_guard_acts_on_whatever_has_the_name` shows it.
