# W400: a rebuild of the catalog called a running node absent, and never gave up

**Fixed.**

## How it showed

A tester of the promises failed a running node's only drive, and lost the catalog. `catalog rebuild --retry-for 10` had printed nothing after 60 s.
A dry run said that the node did not answer, and advised a new certificate.

## Cause

A node whose shards could not flush got the same refusal as one that is down.

That refusal takes 5 s, just longer than a call waits. So the answers were `rebuilding` and the refusal by turns.
The client's patience nearly always ended on the first, and the command then began again with fresh patience.

## Fix

A node that has shown its roster gets a refusal of its own, which points to its drives.
The client now waits out `rebuilding` itself, at the controller that has the job. It counts its patience from the first call, and gives up at the next refusal after that.

## Tests

`a_rebuild_beside_a_running_node_with_a_dead_drive_gives_up_and_names_the_drive` never ends without the fix.

## Cost

No format has changed. `status` still lists no nodes while the catalog is empty.

## What a tester of the fix found

The finder's script passed. On etcd the command gave up in 15 to 18 s, and named the drive.
