# L925: a write-off at version 20 reads no other copy

## Status

Fixed for write-offs that nobody has asked for. An operator's revocation, expulsion or join at version 20 still reads no other copy.
A cluster at version 20 may have nodes of 0.3.0, which know no command that reads a copy through. To refuse every such call would leave a dead node in the roster, and a dead node also holds up finalising.

## Who found it

A reviewer, by reading.

## How it showed

At version 20, a controller approved the write-off of a missing drive at once. A block that had rotted on both other replicas would have gone with it.

## Cause

The command that has a copy read through came with version 21. Below that, the approval went by what the stores had found so far.

## Fix

At version 20 no write-off of a node with volumes is approved by itself. `status` says so, and gives the command that approves it. Finalising ends the wait too, but is refused while a node can't start.
Reading by fetches was not built, since a controller has no path for data, and a fetch reads only one snapshot's view.

## What it cost

At version 20, a node with a dead drive waits for an operator.

## Tests

`no_drive_is_written_off_unasked_at_a_version_that_cannot_read_the_other_copies`.

`no_last_good_copy_is_revoked_unasked_at_a_version_that_cannot_read_the_others` is expected to fail.
