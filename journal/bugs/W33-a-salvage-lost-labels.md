# W33: a rebuild after a salvage brought a deleted volume back, and dropped limits

## How it showed

A volume was salvaged from a copy that had missed its limits, or its deletion. The catalog still had those, but a later rebuild went by the log. A tester found it.

## Cause

A salvage committed its snapshots' labels again, but not the volume's own.

## Fix

The transaction that ends a salvage first commits the volume's label or deletion again, and its size, if the log lacks them. The reconciler does so if the call doesn't.

## Tests

`a_rebuild_after_a_salvage_keeps_the_limits…`.

## Cost

One more question to the target in each salvage.

## Review

A tester ran the first script again, and it passed. A deleted source that was salvaged from a copy which had missed the deletion stayed deleted through a rebuild. Nothing was found.
