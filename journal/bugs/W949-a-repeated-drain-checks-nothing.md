# W949: a repeated drain checks nothing

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

One node was drained, and another died. A repeat of the drain with a window, or for the rack, answered 200.

## Cause

Both skipped the check for a node that was drained already.

## Fix

Both check it again. A rack's drain remembers which nodes have passed while its tries time out, so that a large rack still ends.

## What it cost

A window can't be renewed while a volume would lose its majority. A repeat takes as long as the first call.

## Tests

`a_repeated_drain_of_a_node_or_a_rack_is_checked_again`.
