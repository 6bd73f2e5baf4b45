# L916: move-in loses a guest's memory

## Status

Fixed, but for a remote source that takes a secret.

## Who found it

An independent tester.

## How it showed

`--allow-pause` crashed the QEMU of a guest that had been migrated while paused, as in [H331](H331-a-second-move-kills-a-paused-guest.md). It also saved guests that could not be restored.

## Cause

The command made none of the checks that `volume grow` and the migration script make.

## Fix

`Monitor::check_settled` refuses a guest that is migrating or growing, or whose QEMU does not hold its disks. It shares that last check with `volume grow`.

Before a save, each file, socket, network, pool and secret that the domain names must exist. Each image must still be the file that QEMU has open, if the user may see that process.
So must each absolute path in `<qemu:commandline>`. Each source on NBD, HTTP or FTP is opened again, by `qemu-img`.

## What is left

A source that takes a secret, as those on Ceph and iSCSI do, is not tried. libvirt does not give out a private secret. The guest's own QEMU could open the source again, but stands still while it dials.
To refuse all such guests would shut out those that the command is most meant for. If the restore fails, libvirt keeps the saved guest, and `virsh start` resumes it once the source is back.

## What it cost

The command must see the guest's files under the same paths as libvirt, or `--allow-pause` is refused.

## Tests

`a_guest_that_has_not_run_since_it_arrived_is_refused` and `a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched`.
`a_guest_is_not_saved_if_a_remote_source_or_a_file_in_qemus_arguments_has_gone`. `a_source_that_takes_a_secret_is_tried_before_a_save` shows the rest, and is expected to fail.
