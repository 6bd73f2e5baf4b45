# W396: a burst of scattered writes exhausted all nodes

A tester of the core found it. 0.2.0 has it too. No data is lost.

## How it showed

Nodes of 400 MiB were 88% full. A guest wrote 4 KiB to each 64 KiB, at a depth of 512. All nodes ended at 96%, and another volume's overwrites got ENOSPC (D17).

## Cause

A target went by its own room at the last heartbeat. It did not look again when it logged a write that had waited. Each of these writes takes sixteen times its length, so one burst used up the margin.

## Fix

A target asks its store for its room, both when a write arrives and when it leaves the queue. A write that finds none is dropped, for its host to repeat, as before.

By reading, a node can still overshoot by the writes that other nodes' targets have in flight, since they know its room only from heartbeats.

## Tests

`a_burst_of_scattered_writes_leaves_room_for_overwrites` fails without the fix.

## Cost

Each write reads the store's health once more, and a queued write at least twice. That was not measured. No format has changed.

## What a tester of the fix found

Equal nodes stayed under 93% with six guests, even with a node down. A target that is larger than its followers still exhausts them, which is W397.
