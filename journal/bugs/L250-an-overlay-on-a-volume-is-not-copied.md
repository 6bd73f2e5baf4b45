# L250: the migration script did not copy a local overlay on a volume

A tester of libvirt found it. 0.2.0 has it.

## How it showed

A guest had an overlay from `virsh snapshot-create-as --disk-only`. With `--copy-storage-inc --unsafe` the script exited with 0, and the guest ran on the destination's empty overlay (O11, B15). Without `--unsafe`, libvirt refused the move.

## Cause

The script took a disk for a volume if a socket was anywhere in its XML, even under `<backingStore>`. It copies no volume.

## Fix

It goes by the disk's own source. Either kind of copy writes only to the destination's overlay.

## Tests

`a_migration_that_copies_storage_copies_an_overlay_on_a_volume`.

## Cost

None.

## What a tester of the fix found

Only the first case was run again. It passes.
