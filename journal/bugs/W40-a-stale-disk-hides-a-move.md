# W40: a stale connection of an unplugged disk let later calls take all disks from an idle VM

## How it showed

A disk that the VM had unplugged stayed in its attachment, by a connection that Nova had failed to delete. The VM moved without it, and the source's deletions were lost too. Unplugging another disk, or clearing the stale one away, then aborted the migration.
Found by a tester of [W23](W23-stale-source-connection.md)'s fix, with random stories of lost calls.

## Cause

That fix took a destination which lacked some disk as proof that the VM had not moved.

## Fix

No set of connections proves that. A deletion aborts a migration only if the destination has no connection left, or the source is seen to write.

## Tests

`an_idle_vm_keeps_its_disks_on_whichever_host_it_is_though_only_some_have_arrived` and `an_idle_vm_that_has_moved_without_a_disk_that_is_stale…`. `…on_whichever_host_it_is_through_rebuilds` loses the catalog between the calls, and found nothing. One older test demanded the wrong guess, and [was changed](../replaced-tests.md#a-forgotten-migration).

## Cost

A disk that an idle VM unplugs during a forgotten migration stays attached until the destination's connections are deleted. The driver does that at once for those of which Cinder has no record.

## Review

A tester reran both first cases, which pass, and 966 random stories of Nova's calls with lost deletions. No VM lost a disk, and every attachment was freed in the end. No story had a rebuild.
