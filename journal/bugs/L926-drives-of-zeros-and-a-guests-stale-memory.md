# L926: drives of zeros, and a guest's stale memory

## Status

Fixed for drives. The guest's stale memory is open.

## Who found it

A reviewer, by reading.

## How it showed

Three small remains of earlier fixes. A node labels drives that read as zeros if its data folder and the catalog are both lost, and no other node is up ([L461](L461-drives-of-zeros-pass-for-new.md)). `drive add` takes a written-off block device that reads as zeros for blank ([L462](L462-drive-add-empties-a-last-copy.md)). And a migrating vhost-user-blk guest can arrive with stale memory, unnoticed, if its agent and relay die together.

## Cause

Nothing tells such a drive from a new one. QEMU drops its log of changed pages when a connection closes, and the relay is what keeps that open ([vhost-user-blk](../vhost-user-blk.md)).

## Fix

A drive that reads as zeros can be told from a blank one, since it does not give back what is written. Before a drive that seems blank is labelled, the pool writes a header block that no store uses.
One read must then show both that block, and zeros in the label beside it. Otherwise the drive is left out, or `drive add` is refused.

A folder whose files have a length and no label is never a new node's, so no controller approves it as one. Nothing is written to it.

To ask for `--accept-data-loss` for every block device was rejected: a new drive could then not be added in a recovery without it.

## What is left

A flag in each ring shows a destination that its source has lost the log. An orderly stop must clear it before it answers, and QEMU reads the log only after that answer. If the agent and its relay both die in between, the flag is clear and the log is lost.
The back end does nothing after its last answer that QEMU would wait for, and all that it writes before is the same in both histories. So only QEMU can tell them apart. [The design](../vhost-user-blk.md#what-is-left) has three cures that fail.

## What it cost

One write and one read for each new block device. A device that is in fact another, blank one at the old path still passes, and then nothing is overwritten.
A new node whose folder has files of zeros waits until they are deleted.

## Tests

`a_drive_that_only_reads_as_zeros_is_not_labelled_at_a_start_or_when_it_is_added`. `a_guest_whose_log_is_lost_just_as_its_last_ring_stops_gets_no_request_served` shows the guest's part, and is expected to fail.
