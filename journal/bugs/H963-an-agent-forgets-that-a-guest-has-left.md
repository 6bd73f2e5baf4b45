# H963: an agent forgets that a guest has left

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A migrated guest's writes stayed held. Its source's agent had restarted, or its libvirt had died, as the guest left. On a host with block devices a reload is enough. Of 63 departures under faults, 19 were never traced.

## Cause

What an agent knows of a guest's history ends with its process (`host/src/libvirt/departures.rs`, `host/src/devices/mod.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Keep that across restarts: the hook's notes, each generation's last write, and since when libvirt has been watched.

## Test

The cases [`restart_forgets_the_hooks_note`](../../crates/baton/tests/cases/restart_forgets_the_hooks_note.sh) and [`libvirt_dies_as_the_guest_leaves`](../../crates/baton/tests/cases/libvirt_dies_as_the_guest_leaves.sh) are expected to fail.
