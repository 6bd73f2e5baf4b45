# H509: the live page's search flickers, and a redraw takes the focus

## How it showed

In an outage, a volume that had been searched for vanished every few seconds. A new match took 30 s to show. The charts of a benchmark's report kept their first width.

## Cause

Between searches the page asked about each volume that it had found, and that call waits for the volume's replicas.

## Fix

It asks the list instead, and searches again after twenty times as long as the last search took. A link that is redrawn gets the focus back. The report is drawn anew when its width changes.

## Tests

`a_search_finds_new_volumes_keeps_the_focus_and_outlasts_an_outage`.
