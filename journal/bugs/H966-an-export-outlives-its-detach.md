# H966: an export outlives its detach

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

An agent was down as a detach began, and came back before that ended. Its fenced export stayed open for up to a minute.

## Cause

As in [H801](H801-a-restarted-source-keeps-its-export.md): the agent was given its exports before the detach was recorded, and is told again only at the next round.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Reconcile a host after any commit that drops one of its exports.

## Test

The case [`export_outlives_detach`](../../crates/baton/tests/cases/export_outlives_detach.sh) is expected to fail.
