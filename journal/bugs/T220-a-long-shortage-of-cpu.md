# T220: a queue stands still late in a long shortage of CPU

## Status

Open. No answer is wrong. It is the tail of [T41](T41-half-the-cpu-at-the-peak.md).

## How it showed

Stored sizes changed what the simulator's seeds do, and seed 2 of T41's test then had a write that waited for 10.9 s. It had had 8.4 s in 0.3.0.
It fails in just the same way without loose blocks and rewinds. These are seeds 0 to 15, on the same code.

| Version | The median of the longest waits | Over 10 s |
| --- | --- | --- |
| 20 | 8.0 s | Seeds 2 and 12: 12.0 and 13.1 s |
| 21 | 8.1 s | Seed 2: 10.9 s |

So version 21 is not the cause. The code of 0.3.0 was run only on seeds 0 to 5, with 6.9 to 8.4 s. Three of those wait just as long at version 20 today.
Its [constants were chosen on nine seeds](../making-up-turns.md), so it probably has this tail too. That was not shown.

A wider run shows more. At cc6224a4, 6 of seeds 6 to 45 wait for 10.4 to 13.2 s, and seeds 28 and 43 move three and six targets.
Twelve of those seeds ran at bca39853 too, chosen mostly for having failed. Three waited for 11.3, 14.4 and 22.3 s, and seed 28 failed the check on moves or another before it.

## Cause

It is known only in part. In all three runs, the longest wait rises to about 7 s within 20 s, and the busiest volumes come to have all 32 of their writes with the agent.
A few volumes of one saturated target then have their oldest write unanswered for 4 to 6 s more. What the target waits for meanwhile was not traced.

## Fix

None yet. Two more constants tuned on these seeds would only hide it again. Judge a fix on some fifty seeds.

## Tests

`no_queue_stands_still_late_in_a_long_shortage_of_cpu` runs seed 26, and is expected to fail. It waits for 11.3 s at both of those commits. Seed 2 no longer shows it, and T41's test has its six seeds again, with the same limits.
