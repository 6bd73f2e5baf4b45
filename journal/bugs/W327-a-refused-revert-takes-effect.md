# W327: a revert that got 404 had taken effect

## How it showed

A tester who checked a record of requests overlapped a revert, a snapshot and a deletion of one volume. The revert got 404, yet the snapshot had the reverted data (A8, C6).

## Cause

The call built its answer by looking the name up again.

## Fix

It answers from the row that it has acted on. Other calls had the same mistake:

- A salvage ended with the same look-up, and now goes by the id.
- A growth that met another change started again, and could then get 400, 404 or 409. It now succeeds if the other grew the volume further, and otherwise gets 503.
- A growth with `reconnect` got 404 if the volume had just been detached, and now succeeds. At version 18 it is refused before it grows anything.

## Tests

`a_revert_that_took_effect_is_not_refused` and `a_growth_that_took_effect_is_not_refused`. The salvage and `reconnect` were found by reading, and have no test of their own.

## Cost

None.

## What a tester of the fix found

No refused revert took effect in 80 races, and 150 four-way races of growths all ended at the largest size. Salvages were not run.
