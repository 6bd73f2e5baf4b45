# T150: a reboot beside a long-absent node waits for a controller

**Open.** It is the cost of [L171](L171-an-expelled-voter-clears-the-survivor.md)'s fix, and breaks C9. 0.2.0 goes on.

## How it shows

A node has been away for over 30 s, every controller is down, and another node reboots. The volumes that the two share hold their I/O until a controller or the absent node returns.

A tester of that fix found that a lost catalog does the same, though a controller runs (O6). `status` said that I/O goes on, and now gives the exception, but can't name the volumes. If the absent node is gone for good, only `catalog rebuild --expel` with `--accept-data-loss` ends the wait.

## Cause

The rebooted node may have forgotten that its only fellow voter was expelled. Only a controller or the absent node is asked about that.

## Fix

None was built. We kept L171's fix, since that bug loses writes. Nodes that have not rebooted, and are sure of their rosters, could speak in a controller's place. That would not help a cluster of three.

## Tests

`a_reboot_beside_a_demoted_member_needs_no_controller`, which is expected to fail. The lost catalog has no test of its own.
