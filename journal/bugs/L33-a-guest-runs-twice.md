# L33: the recipes let a guest run twice, and its older copy overwrote synced writes

**Fixed. [Held offers](../held-offers.md) have replaced the hold that is told of here, and ended what was left under Nova.**

## How it showed

A tester reset one connection in the last moment of a migration. The destination had the whole guest, and started. The source did not hear so, went on by itself, and synced more writes. The destination, with the older memory, then wrote, which is the switch,
and overwrote them. The fence let only one host write at a time, as it should, but the guest that it kept was the stale one.

## Cause

Both recipes let the destination start by itself. On shared files, locks stop a second copy. Over NBD nothing does. [W22's fix](W22-recipes-strand-the-living-guest.md) made it likelier for QEMU, whose source can now fail after the destination has everything.

## Fix

The destination stays stopped until the source is known to have let go: `-S` and `cont` for QEMU, and `--suspend` and `resume` in the script. If the source goes on beside a copy that has arrived, the script aborts, and destroys that copy.

libvirt refuses `--suspend` with `--postcopy`, and such a migration may end before post-copy begins. So there the script begins its migration with `hold_writes`: the destination's writes wait, and make no switch.
It calls `switch` once post-copy has begun, after which the source never resumes, or if the source is left paused beside a running destination. Otherwise `finish` lets them go on, and `abort` fails them. The agent keeps the hold through its restarts.

## What is left

Nova calls libvirt itself, lets the destination start, and tells Cinder nothing until it has cleared up. **No fix in Baton is possible there, within the promises.**
Baton sees writes from the source, and then one from the destination. It sees just the same in a good migration, in which the source's came before the guest was paused. It must let that one switch, and answer it within 10 s (O12 and P4).
To hold it until Nova deletes the source's connections would stall every migration for as long as Nova takes, or post-copy lasts, and for good if Nova's source service dies.
We tried that all the same, by giving connections' migrations `hold_writes`. Nine of the 17 tests of connections then failed, as their destinations' writes waited. It takes back what O12 promises for every migration, so it was undone.
What could tell the two apart is outside Baton: Nova could start the destination paused.

## Tests

`a_guest_does_not_run_twice_when_its_source_misses_the_end_of_its_migration` and `a_guest_does_not_run_twice_when_virsh_misses_the_end_of_its_migration`.
For `--postcopy`: `a_guest_that_might_have_gone_by_post_copy_does_not_run_twice_either`, which failed before, `a_guest_writes_at_its_destination_while_post_copy_goes_on`, and `held_writes_…`.
Expected to fail, for Nova: `a_vm_that_has_gone_on_at_its_source_is_not_overwritten_by_its_connected_copy`.

## Cost

A longer blackout: one command for QEMU, and for libvirt the source's clearing up and three calls of `virsh`. A script that is killed outright in that moment leaves the guest paused.
With `--postcopy` the guest's first writes wait for the script and a controller, and if either is gone, for an operator's `switch`. A new field in the API, the catalog and an export.

## Review

A tester reran the first cases, with `-S` for QEMU: 5 runs of QEMU's recipe and those for libvirt were clean. They then reset one connection at 12 points of libvirt's protocol, with and without `--p2p`, under a real guest. None lost a write. Two things were found.
If the source goes on, and its guest then ends while the script can't reach it, the script resumes the stale copy and exits with 0: synced writes were overwritten in 3 of 3 (L42).
And one lost Confirm now leaves the guest paused at both ends, with exit 3, where it used to run on (T14). Post-copy and Nova were not tried.

The fix for `--postcopy`: For `--postcopy`, a tester ran the script with a real guest in 15 cases, among them a lost last word, with and without `--p2p`, resets at five points of libvirt's protocol, and a destination that was cut off or died before post-copy or as it began. None lost a synced write, and no source went on after a switch.
Writes, part-block writes, TRIM and zeroing were all held, and the hold outlasted a snapshot, a catalog rebuild and the agent's restart.
But if the controller can't reach the destination's agent, `switch` and `finish` answer 200 and the writes still wait (H51).
Three lesser things. If the answer to a transient domain's move is lost, and post-copy never began, the script exits with 3 and the running guest's writes wait for an operator. `status` then blames the host's links or limits, and no answer shows the hold. After a catalog rebuild, a repeat of a `begin` with `hold_writes` gets 409.

On Nova, the tester agrees that requests and Cinder's calls alone can't tell the two cases apart within 10 s. They do not agree that no fix is possible. The cure for `--postcopy` needs nothing of Nova: Cinder's migrations could hold their writes, and a watcher of libvirt on the source could call `switch` once the guest has left or post-copy has begun, with the end of the source's connections to fall back on.
The hold alone would already end the loss, at the price of a stall in each migration. That is a cost in availability, not an impossibility. Neither was tried.

A tester followed up two moves with `--postcopy` in which a guest had logged a free block as used. With a console for each host, they lost the answer to Finish in 14 moves. In 9 the stale copy at the destination read a block that the living source had since written, which is a true answer. That copy never had a write acknowledged, the source never saw a wrong block, and all 794 synced records were intact.
