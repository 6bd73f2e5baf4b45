# L33: the recipes let a guest run twice, and its older copy overwrote synced writes

**Fixed for QEMU's recipe and the script for libvirt. Open with `--postcopy`, and under Nova.**

## How it showed

A tester reset one connection in the last moment of a migration. The destination had the whole guest, and started. The source did not hear so, went on by itself, and synced more writes. The destination, with the older memory, then wrote, which is the switch,
and overwrote them. The fence let only one host write at a time, as it should, but the guest that it kept was the stale one.

## Cause

Both recipes let the destination start by itself. On shared files, locks stop a second copy. Over NBD nothing does. [W22's fix](bug-W22-recipes-strand-the-living-guest.md) made it likelier for QEMU, whose source can now fail after the destination has everything.

## Fix

The destination stays stopped until the source is known to have let go: `-S` and `cont` for QEMU, and `--suspend` and `resume` in the script. If the source goes on beside a copy that has arrived, the script aborts, and destroys that copy.

## What is left

libvirt refuses `--suspend` with `--postcopy`. Once post-copy has begun the source never resumes, but such a migration may end before that, and nothing in libvirt rules this out. Nova calls libvirt itself, and passes no such flag.
There the script aborts at once, which is right only if the destination has not yet written.

Left to try: a migration whose destination's writes are held until somebody calls `switch`. That puts a controller's call in the blackout, and Nova makes none at that moment.

## Tests

`a_guest_does_not_run_twice_when_its_source_misses_the_end_of_its_migration` and `a_guest_does_not_run_twice_when_virsh_misses_the_end_of_its_migration`.
Expected to fail: `a_guest_that_might_have_gone_by_post_copy_does_not_run_twice_either`.

## Cost

A longer blackout: one command for QEMU, and for libvirt the source's clearing up and three calls of `virsh`. A script that is killed outright in that moment leaves the guest paused.

## Review

A tester reran the first cases, with `-S` for QEMU: 5 runs of QEMU's recipe and those for libvirt were clean. They then reset one connection at 12 points of libvirt's protocol, with and without `--p2p`, under a real guest. None lost a write. Two things were found.
If the source goes on, and its guest then ends while the script can't reach it, the script resumes the stale copy and exits with 0: synced writes were overwritten in 3 of 3 (L42).
And one lost Confirm now leaves the guest paused at both ends, with exit 3, where it used to run on (T14). Post-copy and Nova were not tried.
