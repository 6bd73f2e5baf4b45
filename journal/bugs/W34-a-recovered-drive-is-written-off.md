# W34: after an outage of many nodes' drives, the last node to notice its end had a sound drive written off

## How it showed

`a_drive_that_is_away_on_every_node_at_once_loses_nothing` failed once an unrelated change had shifted its timing, so the project's own test found it. Nothing was lost, but a drive that worked was called failed, and needed an operator.

## Cause

Each node probes a failing drive every 100 ms. The first to find its own working counted at once as a whole copy, and that justified the write-off that another was still asking for.

## Fix

A drive whose write-off was wanted is still reported as failing for half a second after it works again. It is used meanwhile, and its own request is withdrawn at once.

## Tests

That one, and `a_drive_that_has_only_just_recovered_still_counts_as_failing`.

## Cost

Another node's write-off may wait half a second longer.

## Review

A tester failed one drive of every node for 14 s, five times, and brought them back from 0 to 160 ms apart. Every node had asked for a write-off each time, and no drive was written off. By reading, a probation always ends once the drive works. No break.
