# H146: an unplug of an unavailable volume pins its VM

## How it showed

A tester of Cinder read it in the code beside [H144](H144-a-failed-hot-plug-pins-a-vm.md), and a test confirmed it. The unplug of a disk with two nodes down gets 503, and from then on so do the detaches of the VM's healthy disks (D29).

## Cause

All of an attachment's leaving disks are settled as one, and that one's fence needs a majority.

## Fix

None yet. H144's does not carry over, since a disk that has migrated shares its generation, and so its export, with the others.

## Tests

`test_a_server_moves_though_an_unavailable_volume_is_being_unplugged`, which is expected to fail.
