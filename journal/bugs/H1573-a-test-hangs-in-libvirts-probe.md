# H1573: a test of `move-in` once hung in libvirt

## Status

Open, and not traced.

## Who found it

That test's author, on an overloaded machine.

## How it showed

It stood still for over 80 s, and passed once libvirt's probe of `qemu-system-i386` had been killed.

## Cause

Unknown. It seems to be that probe, and not Baton.

## Fix

None was tried.

## Tests

`a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched`, which has no mark.
