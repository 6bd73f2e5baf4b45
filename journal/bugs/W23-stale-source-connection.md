# W23: one stale connection on the source let later calls take all disks from an idle VM

## How it showed

A VM had moved and not yet written, and Nova had failed to delete one of the source's attachments. Unplugging a volume then cost the VM its others. If it moved back, it arrived with no disks.
Found by the review that made the list of bugs. The first fix left out the case in which all of the source's attachments are stale.

## Cause

The migration was still open. The end of a destination's connection was taken for a rollback, and a new connection on the source was given the exports that were about to be fenced.

## Fix

The same calls come from a VM that stayed, unplugged a disk, and had its destination cleared away late. So Baton guesses neither. Once the source has let a disk go, only a write or the end of
one host's last connection ends the migration. A volume with no connection left waits for that, and then leaves. The source of an open migration gets no new connection.

If *all* of the source's connections are stale, an unplugging is call for call the beginning of a rollback. So before a deletion aborts a migration whose destination still has a connection, Baton watches the source for 2 s.
A write there shows that the VM has stayed, and the migration is aborted at once, as before. Otherwise its row notes that the VM may have moved, and the rule above holds. A rollback then ends with its last deletion.

## Tests

`once_the_source_has_let_a_disk_go_the_vm_keeps_its_others_on_whichever_host_it_is`, `an_idle_vm_keeps_its_other_disks_though_all…`, `an_idle_vm_that_has_moved_unannounced…`, and `Leftovers` in `openstack/tests/test_outages.py`.

## Cost

Until the stale attachments are deleted, an idle VM can't move back, and a volume that was unplugged can't be used elsewhere.
An idle VM's rollback takes 2 s longer, and its destination can write until its last connection is deleted. If Nova fails to delete one of those, the migration stays open until someone does.
A migration's row has a new field.

## Review

A tester ran 691 random stories of Nova's calls against the connections API, with any deletion lost, also all of a host's, and with deletions side by side. In two a VM lost its disks, by one cause:
a stale connection keeps an unplugged disk in the attachment, the next destination never has "every disk", and so the source is not watched ([W40](W40-a-stale-disk-hides-a-move.md)). In the rest every volume came free in the end. Cinder itself was not run.
