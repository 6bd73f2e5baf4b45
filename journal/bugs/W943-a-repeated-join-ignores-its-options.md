# W943: a repeated join ignores its options

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A second `join` with another rack, address and number of cores exited with 0, and changed nothing. After `init` or `join` had refused a zone's name, the corrected command failed too. `node check` passed a drive that a running node held.

## Cause

Those commands write before they have checked everything, and keep a config that they find (`baton/src/install/machine.rs`). The check passes over a drive that is in use (`node/src/drives.rs`).

## Fix

A rack's and a zone's names are checked with the arguments. A node that joins again refuses a rack or a number of cores that differs from its config's.

So does a member of any role for `--address` and `--controllers`. A drive that is in use fails the check unless this node runs and the drive's label is its own, which is read without the lock. A first `join` or `init` refuses such a drive too.

## What it cost

Nothing.

## Tests

`a_repeated_join_refuses_another_address_or_other_controllers` and `a_drive_that_another_node_runs_on_passes_no_check_and_no_join`.
The cases [`join_again_ignores_options`](../../crates/baton/tests/cases/join_again_ignores_options.sh), [`bad_zone_name_sticks`](../../crates/baton/tests/cases/bad_zone_name_sticks.sh) and [`check_passes_a_busy_drive`](../../crates/baton/tests/cases/check_passes_a_busy_drive.sh).
