# H963: an agent forgets that a guest has left

## Status

Fixed, unless libvirt lacks the hook, or the sockets' folder is on a disk.

## Who found it

An independent tester.

## How it showed

A migrated guest's writes stayed held. Its source's agent had restarted, or its libvirt had died, as the guest left. On a host with block devices a reload is enough. Of 63 departures under faults, 19 were never traced.

## Cause

What an agent knows of a guest's history ends with its process (`host/src/libvirt/departures.rs`, `host/src/devices/mod.rs`).

## Fix

- Each generation's last write is kept in a mapped file (`host/src/last_write.rs`). So an agent keeps the hook's notes as it starts, as it also does after a handover.
- The hook accepts a line `reason=migrated` that a restarted libvirt has followed with another stop. That line's own time then counts, so a guest that was resumed and wrote voids it.
- A handover passes on when the devices were made, and since when libvirt has been watched.
- The hook notes each guest's start on a device. That shows that it would have noted an end ([L921](L921-a-guest-ends-unseen-and-its-held-write-lands.md)), so a crash is no break in the watch.

## What it cost

64 KiB in the sockets' folder. Each write's time is stored there instead of in the heap.

## What is left

If the sockets' folder is on a disk, a crash still voids the notes from before it. A store to a mapped file there could keep all guests waiting.
Without the hook, a crash or a restart of libvirt still leaves writes held. The 19 departures were not run again.

## Tests

The cases [`restart_forgets_the_hooks_note`](../../crates/baton/tests/cases/restart_forgets_the_hooks_note.sh) and [`libvirt_dies_as_the_guest_leaves`](../../crates/baton/tests/cases/libvirt_dies_as_the_guest_leaves.sh), and:

- `an_agent_learns_from_libvirts_hook_what_its_guests_did_while_it_was_down`
- `the_next_agent_knows_of_each_write_unless_the_seal_has_gone`
- `an_agent_that_knows_of_earlier_writes_keeps_each_note_until_another_guest_stops`
- `a_guest_that_libvirt_stops_twice_has_migrated_at_the_time_of_that_line`
- `a_handover_is_no_break_in_the_watch`
- `so_does_one_whose_libvirt_has_no_hook`, which is expected to fail
