# W23: one stale connection on the source let later calls take all disks from an idle VM

Partly fixed. The case in which all of the source's connections are stale is open, and has a marked test.

## How it showed

A VM had moved and not yet written, and Nova had failed to delete one of the source's attachments. Unplugging a volume then cost the VM its others. If it moved back, it arrived with no disks.

## Cause

The migration was still open. The end of a destination's connection was taken for a rollback, and a new connection on the source was given the exports that were about to be fenced.

## Fix

The same calls come from a VM that stayed, unplugged a disk, and had its destination cleared away late. So Baton guesses neither. Once the source has let a disk go, only a write or the end of
one host's last connection ends the migration. A volume with no connection left waits for that, and then leaves. The source of an open migration gets no new connection.

If *all* of the source's connections are stale, an unplugging is call for call a rollback, and still aborts. Baton has nothing to tell them apart by, and OPENSTACK.md says so.

## Tests

`once_the_source_has_let_a_disk_go_the_vm_keeps_its_others_on_whichever_host_it_is`, and `Leftovers` in `openstack/tests/test_outages.py`.

## Cost

Until the stale attachments are deleted, an idle VM can't move back, and a volume that was unplugged can't be used elsewhere.

## Review

Not yet reviewed.
