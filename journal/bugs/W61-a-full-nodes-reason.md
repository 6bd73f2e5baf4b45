# W61 and W65: `baton status` gives the wrong reason why a node can't commit

## How they showed

The author of a test for "it is out of space" found both, the first by reading.

- **W61:** a node that was full, and whose drive hung, was said to be out of space.
- **W65:** a node that starts on a file system with no room at all is called down, though it runs.

## Cause

The reason was space for any node that was over 92% full and had no failing drive. A node's only drive is never called failing for being slow.

A shard sends no report until its identity for this run is durable, and that takes a commit.

## Fix

A report says whether a drive has had an operation for over a second, and then the drive is the reason.

For W65, controllers already tell each other who is connected. If a node is, and one of its shards has said nothing on that connection, status says so, and points at its drives and their free space.
A node that froze or lost power after it had spoken is still called down. `up` is false either way, so the table of nodes shows both as `down`.

## Tests

`a_full_node_whose_drive_hangs_is_not_said_to_be_out_of_space`, which fails without the fix, and `a_node_that_cannot_commit_for_want_of_space_is_critical_and_goes_on_once_it_has_some`.
For W65, `a_node_that_cannot_commit_after_its_start_is_not_called_down`, which was marked.

## Cost

A byte in each report.

## Review

A tester read it, and found no fault in the new reason. In H57's state, where the logs have no room but the node is not counted as full, status still blames a drive.

For W65: A tester started a node on a full file system, beside two controllers. Both said that it had connected and not reported, and it was up once it had room. A node that was cut off and killed was called down by all of three controllers for 100 s, also by one that restarted. No fault was found.

A tester hung the drive of a full node, on real processes, and asked for the status for 20 s. It blamed only the drive.
