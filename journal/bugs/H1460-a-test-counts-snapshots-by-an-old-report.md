# H1460: a test counts snapshots by an old report

## Status

Fixed. The product was right.

## Who found it

A developer, running the process tests on a busy machine.

## How it showed

`a_salvage_brings_back_no_snapshot_or_export_that_has_ended_and_backups_go_on` waited in vain for `status` to count two snapshots.

## Cause

The test had just taken a third. It passed only if it asked before the next report, which comes within a second.

## Fix

It waits for two before it takes the third, and for three afterwards.

## What it cost

Up to a second of that test.

## Tests

That one.
