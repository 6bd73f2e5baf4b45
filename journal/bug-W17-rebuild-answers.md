# W17, in part: a rebuild's smaller wrong answers

## How it showed

After a rebuild, a connection was answered with an empty path, and one that had never been answered could not be deleted. A rebuild that had missed a volume was called complete. One was answered with the result of the one before.

**Still open:** a deletion that no node has heard of is undone if the catalog is then lost. And one whose commit's answer is lost erases nothing until the shard's next audit, which has no test.

## Cause

The path was returned unchecked. Only the call labelled its connection, and not the reconciler. Volumes were assumed to have spread over the racks. A finished job was kept for 10 s.

## Fix

An unknown path is a 503. A connection is labelled before its disk is claimed. A node that returns with a missed volume makes the catalog old (see L12), though the rebuild's report still called itself complete. A job that has succeeded is never joined.
Snapshots that stayed unlisted after a salvage are L24's.

The deletion can be mended only by answering 503 until some node has it. Then a volume whose nodes are lost could never be seen to be deleted, so that needs a way out first.

## Tests

`a_connection_is_not_answered_with_an_empty_path…`, `a_connection_that_was_never_answered…`, `a_rebuild_that_misses_a_volume…` and `a_rebuild_is_not_answered_with_the_result…`. `a_deleted_volume_stays_deleted_through_a_rebuild` is expected to fail.

## Cost

One more record in a volume's log for its first connection.

## Review

Not yet reviewed.
