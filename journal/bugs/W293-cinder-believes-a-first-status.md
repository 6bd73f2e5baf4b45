# W293: Cinder kept a starting controller's word that there was no room

## How it showed

It was found by reading, after [W175](W175-a-first-status-calls-nodes-down.md). Creations then fail until Cinder's next look, a minute later (O1).

## Cause

The driver ignored `waiting_for_reports`.

## Fix

It asks again until that is false, for up to `baton_patience_s`. After that it reports nothing, and Cinder keeps the last figures.

## Tests

`test_capacity_is_not_taken_from_a_controller_that_waits_for_reports`

## Cost

None.

## What a tester of the fix found

It was only read, and nothing was found.
