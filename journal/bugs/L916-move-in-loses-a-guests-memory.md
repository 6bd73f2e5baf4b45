# L916: move-in loses a guest's memory

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

`--allow-pause` crashed the QEMU of a guest that had been migrated while paused, as in [H331](H331-a-second-move-kills-a-paused-guest.md). It also saved guests that could not be restored.

## Cause

The command made none of the checks that `volume grow` and the migration script make.

## Fix

`Monitor::check_settled` refuses a guest that is migrating or growing, or whose QEMU does not hold its disks. It shares that last check with `volume grow`.

Before a save, each file, socket, network, pool and secret that the domain names must exist. Each image must still be the file that QEMU has open, if the user may see that process.
Files that only `<qemu:commandline>` names are checked only if they are disks. A remote source is not dialled again to try it.

## What it cost

The command must see the guest's files under the same paths as libvirt, or `--allow-pause` is refused.

## Tests

`a_guest_that_has_not_run_since_it_arrived_is_refused` and `a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched`.
