# H1390: a salvage never ends while an unrelated node's drive hangs

## Status

Fixed.

## Who found it

A run of all tests.

## How it showed

Each try of a salvage was answered with 503 after 6 s. Its test failed 6 times in 7 on the newest code, and once in 8 on `a19f3874`.

## Cause

A salvage waits 2.5 s for the volume's target, and then asks every shard for its copies. A shard counts as hung once it has left a command unanswered for 5 s, but the call is ended before that. So no repeat did better, unless some other command had found the shard hung. In the test that was probably the shard's first audit.

## Fix

A survey of copies waits only 250 ms for a shard whose own report says that it hangs (`control/src/copies.rs`). Such a shard counts as silent, as it did before.

## What it cost

Nothing. A shard says so after 10 s, so the first try may still time out.

## Tests

`a_volume_is_salvaged_while_the_drive_of_an_unrelated_node_hangs`, unchanged.
