# H146: an unplug of an unavailable volume pinned its VM

## How it showed

A tester of Cinder read it in the code beside [H144](H144-a-failed-hot-plug-pins-a-vm.md), and a test confirmed it. The unplug of a disk with two nodes down got 503, and from then on so did the detaches of the VM's healthy disks (D29). So did a migration, with no Cinder.

## Cause

All of an attachment's leaving disks were settled as one, and that one's fence needs a majority.

## Fix

A disk whose fence has not come in 1.5 s is set aside in an attachment of its own, whose name is made from the VM's. Only its unplug, a new plug of it, and the VM's whole detach wait for the fence.

It may share its generation, and so its export, with the VM. Three things follow:

- Its leaving closes the export only if no other attachment has it.
- The sweep does not condemn the catalog for a grant that only such a disk still has.
- A rebuild sets it aside again if the VM's migration was begun without it. It could otherwise become that migration's lead.

## Tests

`test_a_server_moves_though_an_unavailable_volume_is_being_unplugged`, `an_unfinished_unplug_neither_pins_its_vm_nor_takes_its_export` and `a_disk_that_a_migration_has_left_behind_does_not_become_its_lead`.

## Cost

No format changes, but a controller of 0.2.0 would close a shared export, and would confirm a repeated unplug. So until version 20 only a connection's disk with a generation of its own is set aside.
`an_unfinished_unplug_does_not_pin_its_vm_in_version_19_either` showed that.

## What a tester of the fix found

A frozen host did no harm, nor did a lost catalog, except after a finished migration (W257).

## Versions 18 and 19

What was left at those versions has ended, since [no member serves at them](../old-versions-wait.md). `upgrade::waiting::one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back` shows that.
