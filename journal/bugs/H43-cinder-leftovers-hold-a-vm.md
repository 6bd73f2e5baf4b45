# H43: under Cinder, a leftover connection kept a VM from being evacuated or rebuilt

## How it showed

A tester had a hot-plug fail in an outage, and later evacuated the VM: each attach on the new host was refused. With no fault, a reimage left Cinder's own host connected, and able to write.

## Cause

The driver spared every connection on the VM's host, even one of which Cinder had no record. And it took Cinder's own use of a reserved volume for the VM's.

## Fix

When another host connects and Cinder has the VM on its old one no longer, connections there with no record are deleted. A reservation does not count while Cinder writes an image to the volume.

## Tests

`test_a_vm_is_evacuated_though_a_hot_plug_has_left_a_connection` and `test_cinder_lets_go_of_a_volume_that_it_has_reimaged`, in `make test-openstack`. The second sets the volume's status in Cinder's database, in place of a call that needs Glance.

## Cost

None.

## Review

A tester reran the first case of the failed hot-plug, and the new tests, with the real Cinder. They added an evacuation of two disks beside a leftover, one with a second leftover on a third host, and reimages of one disk and beside a leftover. Each VM got its disks, and no old host could write. Cinder 29's reimage does set the status that the fix relies on.
