# K5: a starting controller believes a revoked node, and is ruined for good

## How it showed

A revoked node got in while a controller started, or while a restored catalog waited for its rebuild. It reported a generation near the last, and the counter followed it.

The review that made the list found it.

## Cause

The controller answered members before it had read the revocations, handled what they had said after it had closed their connections, and kept the highest reported generation for life.

## Fix

A controller answers nobody until it has read the revocations, and drops what a revoked member has said. The highest generation is worked out afresh, without revoked nodes, at each revocation and whenever the catalog is found current.
The highest volume id leaves them out too. No report above 2^47 is followed, whoever makes it.

## Tests

`a_revoked_node_is_not_heard_by_a_controller_that_is_starting`, `a_revoked_node_leaves_no_trace…`, and `the_counters_follow_no_number_of_a_revoked_nodes…` in `control`.

## Cost

None that is known.

## Review

By reading only. Nothing is received before `open`, and the revocations are obeyed first. No way in was found. One edge is left: a node that is still believed can report exactly 2^47, and honest numbers that followed it would then be ignored.
