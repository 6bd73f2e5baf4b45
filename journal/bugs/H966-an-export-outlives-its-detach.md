# H966: an export outlives its detach

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

An agent was down as a detach began, and came back before that ended. Its fenced export stayed open for up to a minute.

## Cause

As in [H801](H801-a-restarted-source-keeps-its-export.md): the agent was given its exports before the detach was recorded, and is told again only at the next round.

## Fix

One function deletes an export's row, for a detach, an abort and a finish. It has the transaction tell the host again once its commit has been tried. A host that joins after that finds no row.
That replaces the finish's own rule.

## What it cost

One more command to the host for each export that ends. No call waits for it.

## Tests

The case [`export_outlives_detach`](../../crates/baton/tests/cases/export_outlives_detach.sh).
