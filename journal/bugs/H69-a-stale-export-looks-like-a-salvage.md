# H69: an ordinary rebuild was refused, as if a volume had been salvaged

## How it showed

A tester of [L55's fix](L55-a-complete-rebuild-forgets-a-salvage.md), which had caused it, closed a snapshot's export while its host was down, and rebuilt the catalog with one node away.

## Cause

A pin that has ended leaves no trace in the log, so its generation seemed a later one.

## Fix

A host marks the exports of snapshots in its list, and those are not compared.

## Tests

`a_snapshots_export_that_its_host_has_yet_to_close_makes_no_rebuild_incomplete` failed without the fix.

## Cost

A prefix in one field of that list.

## Review

A tester reran the case, which passed, as did a rebuild with live and stale snapshot exports on a host that was cut off. An agent from before the fix does not mark its snapshot exports, so a live one there now makes a rebuild with a node away count as incomplete (2 of 2).
