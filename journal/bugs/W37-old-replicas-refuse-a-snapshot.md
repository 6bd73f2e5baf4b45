# W37: replicas that had outlived a salvage refused the reads of a snapshot that was exported since

## How it showed

A reviewer of W12's mend let two old replicas return and elect a target while the salvaged copy and the controller were away. A read of the export was refused, where it should have waited.

## Cause

The old history knows nothing of the export's pin. An owner learns the new history's epoch when it opens its session, but a snapshot's export opens none.

## Fix

An export says how often each of its volumes has been salvaged. The agent then accepts no target of an earlier history's epoch.

## Test

`two_that_outlive_a_salvage_do_not_refuse_a_snapshot_that_was_exported_since`

## Cost

A new field in an export, on the wire and in the agent's saved file.

## Review

A tester let two old replicas return on real processes, with the salvaged copy and the controller away and the agent restarted. The earlier binary refused the read. Now it waited, and was right afterwards. By reading, each history's first epoch is at least what the export names. Nothing was found.
