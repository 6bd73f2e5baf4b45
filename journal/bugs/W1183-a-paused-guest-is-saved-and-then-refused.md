# W1183: a paused guest is saved and then refused

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Under QEMU 10, `move-in --allow-pause` saved and restored a paused guest, and then refused it as one that had not run since it was migrated. Nothing was lost. 0.4.0 fails too, with QEMU's own error.

## Cause

`check_restorable` admitted a paused guest. QEMU 10 leaves its disks inactive after the restore, so the next check refused it.

## Fix

Under a QEMU that says whether its nodes are active, a paused guest is refused before the save (`baton/src/move_in/restart.rs`). Activating its disks was not chosen, since libvirt would know nothing of that.

## What it cost

Such a guest must be resumed first.

## Tests

The case [`paused_guest_is_saved_and_then_refused`](../../crates/baton/tests/cases/paused_guest_is_saved_and_then_refused.sh), which needs QEMU 10.
