# W50: three wrong outcomes of the script for libvirt

## How it showed

A tester ran it on a source that still listed a stale copy from an earlier move: it resumed that. One failed call of `virsh` made a persistent domain transient. And a domain named `1` was left paused, with exit code 0.

## Cause

[T14's fix](T14-paused-at-both-ends.md) took any pause for a migration to be its own. No answer counted as "not persistent". `virsh` takes a number for an id first.

## Fix

Before it begins anything, it exits with 3 for a domain that is paused for a migration, with 1 if it can't learn whether that is persistent, and with 2 for a name that is a number.

## Tests

`a_guest_that_has_started_by_itself_writes_though_its_source_is_never_told` and `the_script_moves_no_guest_whose_name_or_definition_virsh_may_get_wrong`.

## Cost

A domain whose name is a number must be renamed before the script moves it.

## Review

A tester reran the three cases and their control, with two real libvirt daemons. They exit with 3, 1 and 2, and the guest and its definition stay where they were.
