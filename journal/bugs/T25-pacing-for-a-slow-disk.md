# T25: a host paced a well disk for the sake of one on slow drives

## How it showed

A tester of [T5's fix](T5-a-hosts-narrow-link.md) found it, and that fix had caused it. One VM's disk was on slow drives, and the agent was stopped for 0.5 s in every 2.5 s.
Another VM's disk, on nodes that were well, then waited 12 to 19 s for a write of 32 MiB or 128 small reads. It had waited 0.7 s before.

## Cause

Once the agent was late or far from its nodes, the slowest disk set the pace of all, whatever it was waiting for. The pace counts pieces, so at its slowest 128 of them take 20 s, on a link that is idle.

## Fix

- The pace is no slower than the host's own shortage calls for. A queue of 32 is made to wait for at most 16 times the queue that pings meet on the way to two nodes, and the agent's last lateness. Distance is not counted.
- A disk that holds a request which is 5 s old is not paced.

| The well disk's longest wait, s | Before | After |
| --- | --- | --- |
| The tester's late agent, and one write of 32 MiB | 19.3, 18.6 | 3.0 |
| The same, and 128 reads | 18.1 | 2.2 |
| The tester's host at 120 ms, and one write of 32 MiB | 6.4 to 6.9 | 5.8, beside slower drives |
| Simulator: a late agent | 19.0 | 2.5 |
| Simulator: a host at 120 ms | 15.5 | 0.5 |

## Tests

Both tests named `a_slow_disk_holds_up_no_other_on…` failed without the fix.

## Cost

On a narrow and lossy link the longest waits were 9.4 to 11.3 s with the bound, and 8.1 to 9.8 s without it, in runs too few and noisy to be sure. A tighter bound had up to 15.5 s.
Beside a slow disk, a late agent still slows the others, to 32 requests in the time that it was late by.

## Review

**Broken (T27):** a tester found the first cases mended, with 1.9 and 3.2 s. But a paced disk takes only four requests from its socket, so none of them gets 5 s old, and a long queue is paced to its end. With the agent stopped for 1 s in every 3, 512 small reads waited 15 to 16 s, against 1.1 s with no pacing. With 3 s in every 5, 32 writes of 1 MiB waited 13 to 18 s, against 3.7 s. Narrow links to three other nodes pace a well disk too: 32 writes of 4 MiB waited 8.8 and 15.9 s, against 4.6 s.
