# H144: a failed hot plug of an unavailable volume pins a healthy VM

## How it showed

A tester of Cinder tried to attach a volume with two nodes down. The VM could then be neither migrated nor evacuated, though it never had that disk (D29, O12).

## Cause

The disk stays in the attachment as leaving until its log has fenced the host, which needs a majority. Every later call first settles all leaving disks.

## Fix

A disk whose connection ends before it has joined moves into an attachment of its own, and leaves from there. One that had joined is [H146](H146-an-unfinished-unplug-pins-a-vm.md).

## Tests

`test_a_server_moves_though_a_hot_plug_of_an_unavailable_volume_has_failed`.

## Cost

Until the volume has a majority again, it is shown as attached to `leaving-…`. No format changes.

## What a tester of the fix found

It held across a restart, a lost catalog, a frozen host and 300 races.
