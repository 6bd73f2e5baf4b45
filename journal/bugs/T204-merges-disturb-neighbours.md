# T204: deleting a snapshot raised a neighbour's p99 five times

## Status

Fixed.

## How it showed

A snapshot was deleted after 40% of its volume had been overwritten. Another volume's write p99 rose five times until the merge had ended. A large store's checkpoints were not paced either.

## Cause

A merge ran as fast as the drives allowed, and sent every block that it copied through the log, in front of guests' writes.
A checkpoint hurried unless the log had room for 32 of its size, which no large store's has.

## Fix

Merges keep to a pace, and loose blocks go from their cells straight to their homes. A checkpoint lets through twice its size of other changes, if the log has room for that. See [the walks](../sliced-walks.md).

## Tests

`a_deleted_snapshots_loose_blocks_go_home_at_an_even_pace_and_not_through_the_log`, in the store.
