# W26 and W28: a growth that got 503 half happened, for good

## How it showed

Two nodes paused during a growth, which got 503. From then on `GET` and snapshots had the new size, and every export the old. The Cinder driver took that `GET` for success. Two testers found it, each by itself.

## Cause

The record was sent to the volume's log before the catalog had any note of it, and was committed late. `GET` showed the log's size, and exports had the catalog's.

## Fix

The catalog first records the size that the volume is growing to, and the reconciler completes that. `size_bytes` is never more than hosts are given, and `growing_to_bytes` shows the rest.
A call for a smaller size completes the earlier growth first, and is then refused. The Cinder driver succeeds if the growth is either done or recorded.

For the few seconds between the log's commit and the catalog's, a snapshot has the new size already.

## Tests

`a_growth_that_got_no_answer_reaches_the_exports…`, and Cinder's `…after_an_extension_without_a_majority`.

## Cost

Two more commits to the catalog for each growth, and a new field in a row and in the API. A growth that got 503 for want of a majority now always happens later.

## Review

A tester reran the first case: `GET`, a snapshot and an export agree. By reading, racing growths end at the larger size. A growth that is only recorded is lost with the catalog, though the Cinder driver has by then reported success. That was not run.
