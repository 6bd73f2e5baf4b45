# W14: a snapshot held other data after a salvage

## How it showed

The review that made the list found it. A target logged a snapshot just as it was cut off. The call was repeated, and the next target took it later. A salvage from the first then gave older data under the same name.

## Cause

A salvage applies all of its copy's log, since any entry may have been acknowledged. Nothing said which entry had really taken a snapshot.

## Fix

The catalog keeps that entry's epoch and index, for each disk of a snapshot and for each filling clone. An index alone could be the same in both logs. The order carries them, and the new history
begins without any snapshot that another entry took. That one is lost, like one that the copy lacks. The controller compares again afterwards, for a snapshot whose call ended meanwhile.

## Tests

`a_snapshot_is_the_same_after_a_salvage_or_is_gone`, which was expected to fail. It runs in the simulator, whose controller fills in the order for itself.
`a_salvage_from_a_copy_that_took_a_snapshot_at_another_instant…` covers the real controller, and fails if that compares no entries.

## Cost

New fields in the state, the order and two rows. If the catalog is lost together with both other replicas, nobody knows of the repeat. The copy's snapshot then comes back only if it has the label that follows a committed one.

## Review

A tester cut a target off as a snapshot of two disks was taken, on real processes, and salvaged from it. The snapshot was refused or gone: with the catalog intact, rebuilt beforehand, or restored from a backup, and after one more rebuild. The earlier binary kept that disk's part. Its contents were the same in these runs, so they show only that the entries are compared. Nothing was found.
