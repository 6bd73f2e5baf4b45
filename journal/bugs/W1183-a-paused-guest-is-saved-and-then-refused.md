# W1183: a paused guest is saved and then refused

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Under QEMU 10, `move-in --allow-pause` saved and restored a paused guest, and then refused it as one that had not run since it was migrated. Nothing was lost. 0.4.0 fails too, with QEMU's own error.

## Cause

`check_restorable` (`cli/move_in/restart.rs`) admits a paused guest. QEMU 10 leaves its disks inactive after the restore, so the next check refuses it.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Refuse such a guest before the save, or activate its disks.

## Test

The case [`paused_guest_is_saved_and_then_refused`](../../crates/baton/tests/cases/paused_guest_is_saved_and_then_refused.sh) is expected to fail.
