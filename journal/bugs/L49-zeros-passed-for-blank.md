# L49: a drive that read as zeros at a start had its labels overwritten

## How it showed

Three nodes started while their drives answered reads with zeros, for 3 s. Each drive got a new label, and the volume was gone. A tester of [L43](L43-garbled-reads.md) found it.

## Cause

Opening the pool labelled every blank drive at once, before the node had asked for a write-off.

## Fix

While the roster misses a drive, or is lost beside a used one, a blank drive is labelled only in memory. Once the start lacks nothing, or is approved, it examines the drives again.
It labels them only if no other has turned blank since.

## Test

`a_drive_that_reads_as_blank_at_a_start_is_not_labelled_and_is_taken_back`, which fails without the fix. So did the tester's script, which passes with it.

## Cost

Such a start replays its logs once more.

A drive that still reads as zeros after the approval is labelled. It can't be told from a replaced one, and the approval says that its data is not needed.
So is one on a node that has no roster and no other drive that holds a store, which is how a new node looks.

## Review

A tester read the start's loop for a way to label a drive unasked, or never to end, and found none. The first script passes, and no block of the drives changes. A run of 27 faults (emptied, swapped, old and drained drives, new machines, changes of `cores`, crashes) on nodes with two drives matched a model of every byte.
