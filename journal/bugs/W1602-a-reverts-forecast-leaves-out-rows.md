# W1602: a revert's forecast left out the rows that it adds

## Status

Fixed.

## Who found it

The store's model, once it compared forecasts with what then happened.

## How it showed

A volume had 128 snapshots, on a node with scarce memory. A revert was said to free 236 KiB, and took 128 KiB. So it could be accepted without room, as in [W937](W937-snapshots-take-room-that-nothing-shows.md).

## Cause

The forecast counted [the price of new rows](../row-price.md) only where blocks were added too. But freed blocks make no room in a volume whose rows are what counts.

## Fix

For such a volume it counts the rows that gain data, less those that lose all of theirs.

## What it cost

A nearly full node with scarce memory may refuse a revert that it would have taken.

## Tests

`a_revert_that_frees_blocks_still_asks_for_the_rows_that_it_adds`, which fails without the fix.
