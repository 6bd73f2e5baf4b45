# T41: writes wait for over 10 s when nodes lose CPU at their peak

## How it showed

The benchmark's wide peak had a write p99 of up to 14 s while CPU was stolen. [Two causes](../the-wide-peak.md) were fixed earlier.

In the simulator, ten nodes just keep up, and no write waits for a second. With half of their CPU, one waited for 14 s after it was sent.

## Cause

A saturated shard's loop took about a second, and three quarters of that went on other targets' busiest volumes.

- Its peers took its steady queue for distance, and gave those volumes more credit.
- A volume that was alone on its path sent a whole append at each turn, up to 4 MB in one of the shard's loops.
- The shard's own volumes got one write each in a loop, however long that took.

## Fix

Senders hold back for an overloaded shard, and a late shard makes up the turns that it has missed. [The decision](../making-up-turns.md) has the figures. Nine seeds then had longest waits of 6.8 to 8.4 s.

## What no fix can shorten

The real runs' 14 s, and the 66 and 133 s [on many nodes](../a-million.md), include the wait in the VM. Those runs broke no promise. Load that the CPUs can't serve must wait somewhere.

Twelve nodes and 60 agents on two shared cores were offered 16,000 IOPS for 30 s. They served 9,400, with the fix and without, so the backlog alone needs 21 s more.
The longest waits were 34 and 30 s, of which the load's own driver was up to 26 and 16 s late. P4 held in both, and no target moved. So only the simulator has shown a broken P4, and the fix's gain.

## Tests

`nodes_that_lose_half_of_their_cpu_at_their_peak_keep_every_queue_moving`, now with six seeds.

## Cost

Busy volumes send less to an overloaded follower, which may fall behind sooner. Peak throughput was not measured again.
At 6,000 IOPS on starved cores, with a glitch of 3 s, the longest stalls were 23.9, 9.1, 4.3 and 9.1 s with the fix, and 5.2, 6.0, 3.8 and 6.0 s without. The last three pairs ran side by side.
The load's driver was later too in each, and P4 held in all. So a real cost is neither shown nor ruled out, and needs measuring on a quiet machine.
No message has changed, but a heartbeat's `is_overloaded` is now also set while the CPU is saturated.
