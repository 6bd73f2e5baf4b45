# L923: a new disk takes a removed one's PCI slot

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

A disk that is added gets the slot of one that was just removed. A guest that takes it for the old disk overwrites another volume. The reuse has been shown since, but not the overwrite.

## Cause

An attachment gives out its lowest free slot (`control/src/attachments/disks.rs`).

## Proposed fix

Prefer slots that the attachment has never used.

## Test

The case [`new_disk_takes_a_used_slot`](../../crates/baton/tests/cases/new_disk_takes_a_used_slot.sh) is expected to fail.
