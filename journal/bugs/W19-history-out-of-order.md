# W19: a volume's history named the wrong owner last

## How it showed

With one controller's clock 30 s slow, a migration from h1 to h2 was listed as h2 and then h1.

The review that made the list found it.

## Cause

Events were sorted by the time at which each controller had recorded them.

## Fix

Each kind of event is ordered by its generation, epoch or version. Times only interleave the kinds.

## Tests

`a_history_has_its_owners_in_order_whatever_the_clocks_said`.

## Cost

The times in a history may be out of order.

## Review

By reading. Nothing was found.
