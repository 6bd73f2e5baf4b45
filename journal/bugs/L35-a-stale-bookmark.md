# L35: a stale bookmark cleared a disk that had run elsewhere

## How it showed

A reviewer of [L1](L1-old-disks.md) found it by reading. A node's disks move to another machine, acknowledge a write there that a laggard misses, and go back by that write. They return to
the first machine, which has not rebooted. Its bookmark is borne, so nothing is in doubt, and the disk and the laggard elect a target that lacks the write. A run with `runtime` unset does the same.

## Cause

A bookmark was taken for the latest word on its disk, but is only that of one machine.

## Fix

- **The disk remembers the other run.** That began in doubt, and the notes say so. A bookmark from an earlier run may condemn the disk, and no longer clears it.
- **It doesn't,** since a copy ran, or it has gone back to before that run. Only others can tell. That run ended its doubt by asking every other voter, so each now makes its mark of the run
  durable before it answers. Marks go ahead of each change of members, so a later voter has them too. A replica takes no vote, entry or confirmation from a peer until it has checked that peer's mark.

## Tests

`a_bookmark_clears_no_disk_that_has_since_run_without_it`, `a_bookmark_clears_no_disk_whose_copy_has_since_run_elsewhere` and `a_new_member_can_tell_a_disk_whose_copy_has_run_elsewhere`, in the simulator.
The random runs don't move disks between machines.

## Cost

The first answer to a rebooted node waits for one flush. So a node that can't flush counts as away for it. A new message, `Marks`.
If an operator let the copy go on without some voter, that voter has no mark of it.

## Review

A tester read the change, and moved a node between two sets of bookmarks on real processes, with no controller. Its disk went back to within the other run, or to before it, and once restarted three times alone. The read beside the laggard waited each time, and was right once the third node was back. Nothing was found. The earlier binary gave no stale read in the one variant tried on it, so only the simulator's tests show the bug.
