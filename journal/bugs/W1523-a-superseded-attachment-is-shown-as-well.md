# W1523: an attachment that refuses every write is shown as well

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

After a host's name had been to another machine and back, each write got EPERM. `status` was ok, `why` said that nothing was awaited, and a repeated attach answered with the dead export.

## Cause

No controller heard of it.

## Fix

The agent names such attachments in its report of paused guests, with a prefix. `status` and `why` then give the way on, and a repeated attach gets 409, as in [L1522](L1522-a-migration-frees-a-stale-guest.md).

## What it cost

`status` and `why` name it only from version 22, since a controller of 0.4.0 refuses such a report.

## Tests

The case `superseded_attachment_passes_for_well`.
