# The job and the target

**The job:** serve a fleet's durable disk I/O straight through a rack drain, and through the loss of
a storage node or rack, with every answer right. In order: p99 write latency during the drain, the
longest stall when a node fails, and IOPS per busy core.

**The target:** 600 hosts, 15,000 VMs, 40,000 thin volumes with three replicas, about 100 storage
nodes, a million IOPS. `workloads/drain.toml` is a tenth of that fleet on one machine.

## What the disk said before any code was written

The drain offers 20,000 IOPS. That is about 14,500 writes and 168 MB a second, or 43,000 replica
writes and 505 MB a second over 12 shards. We measured the development machine's one disk with fio
(direct I/O, ext4, single runs of a few seconds):

| Pattern | Result |
| --- | --- |
| `bare-flush.fio`: 12 journals, 1,000 flushes a second each | p50 0.37 ms, p99 0.92 ms |
| The same through io_uring | p50 0.23 ms, p99 0.62 ms |
| Like the first, into space never written before (allocated, or sparse) | p50 1.06 ms, p99 2.1 to 2.5 ms |
| 12 journals flat out, one flush in flight each | 31,000 flushes a second, p99 0.76 ms |
| 12 journals at 30,000 a second, up to four in flight each | p99 2.8 ms |
| Random 4 KiB writes, no flush | 111,000 a second |
| One 1 MiB flushed write | 0.36 ms; 2.7 GB/s at best |

Four things followed from this table:

1. One flush in flight per shard. More only lengthens the device's queue.
2. A commit must go to space that has been written before. The file system's bookkeeping for new
   space costs more than the whole latency goal.
3. Writing each block a second time, in place, would take up to 40% of the device's operations
   (43,000 of 111,000), in the same queue as the commits. So the store writes once.
4. Background I/O must come in small pieces, since the device serves one request at a time.
