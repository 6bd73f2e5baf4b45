# H69: an ordinary rebuild was refused, as if a volume had been salvaged

## How it showed

A tester of [L55's fix](bug-L55-a-complete-rebuild-forgets-a-salvage.md), which had caused it, closed a snapshot's export while its host was down, and rebuilt the catalog with one node away.

## Cause

A pin that has ended leaves no trace in the log, so its generation seemed a later one.

## Fix

A host marks the exports of snapshots in its list, and those are not compared.

## Tests

`a_snapshots_export_that_its_host_has_yet_to_close_makes_no_rebuild_incomplete` failed without the fix.

## Cost

A prefix in one field of that list.

## Review

Not yet reviewed.
