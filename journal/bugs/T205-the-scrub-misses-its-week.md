# T205: the scrub missed its week under snapshots, and began anew at each start

## Status

Fixed. Its place is kept from version 21.

## How it showed

A round over a volume with 30 snapshots took far longer than its pace allowed. A node that restarted more often than once a week never read its last volumes.

## Cause

Each step waited for the time of sixteen blocks, though a snapshot's row has two or three. The cursor was in memory alone.

## Fix

A step reads up to sixteen blocks of several rows, and waits for the time of those that it has read. It counts from when it was due, so the reads' own time does not slow it. A round aims at six days.
Once a minute the store records the place, and checkpoints carry it.

We first recorded it every 10 s. Three tests then showed that an idle store never stopped writing. One whose round is under a minute now writes nothing, and a larger one a commit each minute.

## Tests

`the_scrub_keeps_its_pace_over_sparse_rows_and_goes_on_where_it_was_after_a_restart`, in the store.
