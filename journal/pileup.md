# The pileup: control work on a disk that it shares

**Problem.** In `pileup.toml`, 8,000 reports and 1,000 moves arrive in one second. That second's write
p99 was 438 ms, against 5 in the others. The goal is three times.

**Finding it.** All figures are measured, on short copies of the file with small working sets. The first
is from 7e2c773, and the rest from 315d285.

| Where | Write p99, usually and in the worst second |
| --- | --- |
| 12 nodes, with the hosts and controllers on machines of their own | 4 and 4 ms |
| One quiet machine of 8 cores: the whole pileup, on a quarter of the cluster and load | 1.2 and 4.4 ms |
| The same, with its disk capped at 24,000 operations a second | 1.5 and 70 ms |

So neither the shards' admin work nor handshakes hold up the I/O. It is the disk, which on one machine
the nodes share with the catalog and every agent. The pileup's second took it from 18,500 writes to
43,000, and from 185 MB to 320. Where that passes what the disk can do, the nodes' flushes stand in the
same queue. On another machine, a sample also caught an agent's I/O thread asleep in `bind`, reading
an inode for a new socket.

**Changes,** on that capped disk, one run on each of two machines:

| | The worst second | The next | Reads, in the worst |
| --- | --- | --- | --- |
| Before | 70, 68 ms | 60, 56 ms | 49, 41 ms |
| The agent's archive thread makes the sockets and writes the log. A save that nobody awaits waits half a second for company. | 51, 45 ms | 14, 12 ms | 10, 8 ms |
| And the embedded catalog rests four times as long as each commit took, up to 30 ms | 32, 16 ms | 1.2, 1.3 ms | 5, 5 ms |

The pileup was over in 2.2 s each time. With no cap, the first change took the worst second from 4.4 ms to
2.9, against 1.0. **So the goal is met only while the disk has room to spare.** We have not repeated the
run that gave 438 ms, and only infer that its cause was the same.

**Not done:** spreading the moves over the ten seconds allowed. That takes a limit of some 200 a second,
and the storm needs 300, and the fleet's goal is 1,000.

**Tried and dropped:** a higher priority for the agent's I/O thread, as shards have. It was in every
figure above for changed code, and we could not tell that it helped. In a storm on a machine with a load average of 100
or more, 600 such threads starved the controller and the VMs: stalls of 225 and 51 s, against 6 and 30
without it.

**Over HTTPS.** On those 12 nodes the pileup took 12.8 s, where 10 are allowed, and its controller's two
cores were full. Its calls open thousands of connections, and the API still had the library's default key
exchange, P-384, which we had [long since dropped](redialling.md) between members. With X25519 (3cf7a60) it
took 3.4 s, on 88 nodes. The controllers had four cores there, so the two runs don't compare cleanly.
