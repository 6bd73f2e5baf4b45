# T37: slow allocation starved write-back, until the store refused writes

## How it showed

With 300 ms for each `fallocate` of a slab, half of the peak got 11,600 to 13,300 of its 29,900 IOPS, with a write p99 of 15 s. Virtual machines are that slow when their memory is fresh and CPU is short.

## Cause

The store depended on new slabs for work that needs none. The cold log took the last slab that was stocked for homes, and a whole batch of write-back then waited for one extent's home.
The log grew meanwhile, and its slabs were allocated first. And a log that was shorter than its target waited for new slabs, where it could have used its own again.

## Fix

A store whose allocations fall behind lives on the slabs that it has.

- The cold log and zeroed spares take only from a stock that is well filled.
- When the logs' stock runs low, write-back and checkpoints begin whatever the log's length. A busy log has up to six more slabs in stock, to go on with meanwhile.
- Blocks that lack a home are logged again, up to a quarter of a batch. Only then does write-back wait.
- Homes that write-back lacks are allocated before the logs' slabs.

Leaving half of the homes' stock alone, and nothing else, cured the case above. It did not cure allocating threads that lack CPU.

## Tests

`slow_allocation::*` offer 10,000 writes, of which 100 need a new home. With a slab each 300 ms, 6,131 were refused, and with no allocation at all, the last 8,244. Now under a tenth are, and none for 100 ms.

## Cost

Up to 48 MiB more for each busy shard in a folder. Writes that need new homes still can't outrun the device's allocation for longer than the log lasts.
