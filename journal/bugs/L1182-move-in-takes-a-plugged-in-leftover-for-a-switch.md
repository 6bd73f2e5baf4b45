# L1182: move-in takes a plugged-in leftover for a switch

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A `move-in` was killed during its copy, and its job was aborted. The volume that was left was plugged into the guest, read-only. A second `move-in` put that half-copied volume into the definition, cleared its unfinished mark, and exited with 4. The next boot was from it. 0.4.0 does not have it: it came with L915's fix.

## Cause

`Run::correct` (`cli/move_in/mod.rs`) calls a move switched if any disk of QEMU's is on its export. It does not check that the old source has gone.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Note the device's alias with each move, and count a switch only if that device is on the export.

## Test

The case [`plugged_leftover_passes_for_a_switch`](../../crates/baton/tests/cases/plugged_leftover_passes_for_a_switch.sh) is expected to fail.
