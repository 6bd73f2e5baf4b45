# L926: drives of zeros, and a guest's stale memory

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

Three small remains of earlier fixes. A node labels drives that read as zeros if its data folder and the catalog are both lost, and no other node is up ([L461](L461-drives-of-zeros-pass-for-new.md)). `drive add` takes a written-off block device that reads as zeros for blank ([L462](L462-drive-add-empties-a-last-copy.md)). And a migrating vhost-user-blk guest can arrive with stale memory, unnoticed, if its agent and relay die together.

## Cause

Nothing tells such a drive from a new one. QEMU drops its log of changed pages when a connection closes, and the relay is what keeps that open ([vhost-user-blk](../vhost-user-blk.md)).

## Proposed fix

None is known yet.

## Test

None. None of the three has been staged.
