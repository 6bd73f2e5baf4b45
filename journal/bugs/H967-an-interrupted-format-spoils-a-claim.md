# H967: an interrupted format spoils a claim

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

The node plug-in was killed while it formatted a new claim, and the pod was replaced on another node. The claim could never be mounted. Also, with the controller down, a waiting pod gets no event.

## Cause

The mark of an unfinished format is known only to that node, and for that generation (`csi/src/node/file_system.rs`). For the event, see `csi/src/attacher/worker.rs`.

## Fix

The marks are on the volume: up to seven blocks, written before mkfs and erased before the first mount. A disk is formatted if it is blank, or has a mark and no finished superblock.
No one place would do, since mkfs wipes both ends of a disk. A format that 0.4.0 had begun has no such marks.

If the attacher can't read an attachment from Baton, it tells each pod that lacks a grant.

## What it cost

Seven small reads at each staging, and up to fourteen small writes at the first.

## Tests

The case [`killed_plug_in_spoils_claim`](../../crates/baton/tests/cases/killed_plug_in_spoils_claim.sh). Also `a_disk_is_formatted_again_only_if_its_first_format_was_cut_short`, and `test_a_pod_that_waits_for_a_controller_is_told_so`.
