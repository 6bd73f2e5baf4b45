# W61 and W65: `baton status` gives the wrong reason why a node can't commit

**W65 is open.**

## How they showed

The author of a test for "it is out of space" found both, the first by reading.

- **W61:** a node that was full, and whose drive hung, was said to be out of space.
- **W65:** a node that starts on a file system with no room at all is called down, though it runs.

## Cause

The reason was space for any node that was over 92% full and had no failing drive. A node's only drive is never called failing for being slow.

A shard sends no report until its identity for this run is durable, and that takes a commit.

## Fix

A report says whether a drive has had an operation for over a second, and then the drive is the reason.

None was tried for W65. Controllers act on a report's identity, so it needs a message of its own, as a write-off has.

## Tests

`a_full_node_whose_drive_hangs_is_not_said_to_be_out_of_space`, which fails without the fix, and `a_node_that_cannot_commit_for_want_of_space_is_critical_and_goes_on_once_it_has_some`.
Expected to fail: `a_node_that_cannot_commit_after_its_start_is_not_called_down`.

## Cost

A byte in each report.

## Review

A tester read it, and found no fault in the new reason. In H57's state, where the logs have no room but the node is not counted as full, status still blames a drive.
