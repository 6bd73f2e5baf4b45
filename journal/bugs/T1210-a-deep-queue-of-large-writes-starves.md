# T1210: a deep queue of large writes starves beside shallow ones

## Status

Open. It shows in the simulator, and was not tried on real processes.

## Who found it

A developer, while fixing [T987](T987-small-writes-starve-beside-large-ones.md).

## How it showed

48 VMs each kept 4 writes of 256 KiB queued, which the drives cleared in about 3 s. Another kept 32 writes of 32 or 256 KiB queued, and they waited 18 to 20 s.

## Cause

Volumes get equal turns, so a queue of 32 takes eight times as long as one of 4. An agent sends about four large writes at a time, so the shard can't tell the two apart.

## Proposed fix

Have the agent say how many requests wait, and give turns by that. Sending the whole queue failed: see [sharing a shard](../sharing-a-shard.md).

## Tests

The scenarios `so_does_one_of_middling_writes` and `so_does_one_of_writes_as_large_as_theirs` are expected to fail.
