# L1522: a migration gives a stale guest its disk back

## Status

Fixed, while the source's agent answers.

## Who found it

An independent tester.

## How it showed

A host's name went to another machine and back, so its agent refused its stale guest's writes ([L1143](L1143-two-machines-share-a-generation.md)). `host evacuate` moved that guest, which then overwrote the other machine's data.

## Cause

Only that agent knew, and a destination gets a new generation.

## Fix

A migration's beginning asks its source, and gets 409 if that has been superseded. It uses a command that 0.4.0 knows, so it works from version 21, but not at 20 ([H1571](H1571-an-old-agent-is-asked-what-it-cannot-read.md)).

A source that is silent for a second holds nothing up, since a dead host's disks must be able to leave.

## What it cost

One round trip to the source for each migration.

## Tests

The case `superseded_attachment_passes_for_well`.
