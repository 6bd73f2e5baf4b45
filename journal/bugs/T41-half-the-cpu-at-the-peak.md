# T41: writes wait for over 10 s when nodes lose CPU at their peak

## Status

Open. [Two causes](../the-wide-peak.md) were fixed earlier.

## How it showed

The benchmark's wide peak had a write p99 of up to 14 s while CPU was stolen.

In the simulator, ten nodes just keep up, and no write waits for a second. With half of their CPU, one waits for 14 s, and no target moves.
That is the same symptom from the same trigger. That it has the same cause is not proved.

## Cause

Not traced. The nodes are offered more than they can serve. Whether a fairer order could keep every write within 10 s is not known.

## Fix

None yet.

## Tests

`nodes_that_lose_half_of_their_cpu_at_their_peak_keep_every_queue_moving`.
