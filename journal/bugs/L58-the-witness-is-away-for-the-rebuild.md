# L58: a rebuild forgot a salvage, if the VM's host was away for it

## Status

Its fix is replaced by [whole rebuilds](../whole-rebuilds.md).

## How it showed

A tester of [L55's fix](L55-a-complete-rebuild-forgets-a-salvage.md) cut the host off during the rebuild. On its return its export was closed, and a new attachment read the data from before the salvage.

## Cause

Only the rebuild compared a host's exports with the logs. Afterwards, a grant that a log had never had was taken for one that had ended.

## Fix

While a node that the last rebuild missed is still away, such an export is kept, and the catalog counts as old. An attachment that is made before the host returns hides that, and is [L37](L37-a-rebuild-forgot-a-salvage.md).

## Tests

`a_host_that_returns_with_a_later_attachment_keeps_it_and_calls_for_another_rebuild` failed without the fix.

## Cost

One more rebuild.

## Review

A tester reran both cases, which passed. After an accepted incomplete rebuild the catalog stayed current through restarts, and the salvaged history came back with its node. Stale exports of a detached owner, an aborted migration and a snapshot raised no false alarm. But if the absent node is removed and not revoked, and the catalog is rebuilt again, it is condemned at every sweep: H73.
