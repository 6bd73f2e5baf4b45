# H99: clones stay at two copies on half-empty nodes

## Status

Open. No fix has been tried.

## How it showed

A tester of the store lost one of four nodes of 512 MiB. Each held an image of 200 MiB once, for eight clones. Clones were not rebuilt. With a small image, on nodes as full, they were.

## Cause

From reading: the planner asks for room for a clone's whole footprint (`replan`, in `plan/moves.rs`), even of a node that has its base.

## Fix

Untried: charge a base once for each node, in the planner and in the room that a new replica asks for. The planner must then learn which bases each node has.

## Tests

`clones_of_a_large_image_are_rebuilt_on_half_empty_nodes_that_have_it`. It runs on real processes, since it must not assume how the planner learns that, and waits for a minute.
