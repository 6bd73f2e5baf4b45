# H6: one hung drive stopped salvages, creations, repairs and removals

## How it showed

A node's only drive hung. No volume anywhere could be salvaged, none could be created on that node, one that had left it was never repaired again, and no other node's removal ended.

The review that made the list found it.

## Cause

A shard answers a command only after a flush, and answers pings all along. A controller waited for as long as the pings were answered.

## Fix

It waits for 5 s. A member that has let that pass gets 250 ms for the next 30 s, or until it answers, so that a call which asks it several times still ends in time. No answer counts as silence, as a dead node's does.
Commands that only read still wait for a flush, since a write-off relies on what they say.

## Tests

`hung_nodes.rs`.

## Cost

A call that meets a hung node may take 5 s, or get one 503, twice a minute. A node whose commands take over 5 s counts as silent in a salvage's plan.

## Review

By reading, for what the new silence may be taken to mean. It approves no write-off, strikes off no copy and ends no removal. A salvage passes over a slow node's copy, but its plan says so, and that copy is kept.
