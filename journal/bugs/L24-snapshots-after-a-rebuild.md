# L24: going back to a copy after a rebuild deleted its snapshots

## How it showed

A catalog was rebuilt while the copy with a snapshot was set aside. A salvage from that copy then erased the snapshot. And a salvaged copy that had a snapshot but not its label lost it at the next rebuild.

The review that made the list found it.

## Cause

That the catalog lacked a snapshot was taken as proof of its deletion. But a rebuild sees only each volume's present history. And a salvage did not commit labels again.

## Fix

Absence proves a deletion only for a number that was given out since the last rebuild. The deletion of an earlier snapshot leaves a row (`Erased`). Any other labelled snapshot of the copy is entered in the catalog.
A clone's pin is treated likewise. A snapshot that the catalog has gets its label again.

## Tests

`going_back_to_a_copy_keeps_its_snapshots…`, `a_salvage_after_a_rebuild_lists_the_snapshots_of_its_copy…` and `a_snapshot_whose_label_the_salvaged_copy_lacks…`.

## Cost

A snapshot that was deleted before a rebuild comes back with a salvage from a copy that missed that. A new table, with at most a row for each snapshot that a rebuild has met.

## Review

By reading, with snapshots of several disks, names that have passed on, and repeated rebuilds in mind; and by the random salvages under L14. Nothing was found.
