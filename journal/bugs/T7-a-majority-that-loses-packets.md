# T7: Beside a dead node, one that loses many packets stalls I/O (partly fixed)

## How it showed

With one node dead and another losing a fifth of its packets, requests waited for over 10 s. The review that made the list found it in the simulator, and the outside check on real processes.

## Cause

Every write must cross the lossy link, and nearly all of its time goes in TCP's timeouts, of 200 ms and more. Baton added to that: it took two losses in a row for a glitch, gave the connection up, and sent everything again.

## Fix

A connection that has truly lost three of its last 60 segments or so is waited for for 3 s. Its least timeout is lowered to its round trip, or 5 ms (`net/loss.rs`). That takes Linux 6.15.

These are the longest waits in seconds, one for each run, of the outside check's light load with 40 s of loss both ways. Packets had 1,500 bytes, with BBR.
The bare connection had Baton's former socket options. It carried a like mix of requests once each, where Baton's cross the link up to twice.

| | 20% of loss | 30% |
| --- | --- | --- |
| A bare TCP connection | 6.3, 8.2, 9.2 | 15, 38, 44 |
| Before | 11, 13, 23 | 28, 30, 38 |
| With the patience alone, as on an older kernel | 8.7, 11, 20 | 28, 36, 40 |
| Now | 4.3, 5.1, 5.5, 6.7 | 14, 18, 26, 29 |

## Tests

`a_link_that_keeps_losing_packets_is_not_given_up_for_a_few_in_a_row`, and `loss_is_steady_only_while_many_packets_are_truly_lost`. No test in the project shows the shorter timeout.

## What is left

At 30% the bare connection needs over 10 s too. On an older kernel, 20% is enough. The simulator's TCP has such a kernel's timeouts, so
`no_request_waits_ten_seconds_beside_a_dead_node_and_one_that_loses_a_fifth` is still marked.

Three more designs were measured, with the same load and faults on a busy machine. An older kernel was played by leaving out both of Linux 6.15's options, which the bare connections here lack too.

| The longest wait of each run, s | 20%, as on an older kernel | 30% |
| --- | --- | --- |
| One bare connection | 13, 13, 27; with CUBIC 9, 12, 15 | 19, 38, 55 |
| Baton | 13, 14, 16, 16, 17, 17, 22 | 11, 11, 16, 17 |
| Baton, with a fresh connection after 0.7 s of timeouts and not 3 s | 12, 12, 14, 19, 19, 22, 22 | 12, 17, 21, 21 |
| Baton, with `TCP_THIN_LINEAR_TIMEOUTS` | 11, 23, 28 | |
| Two bare connections, the second for what has waited 1 s | 5, 5, 8 | 15, 22, 24 |

Neither change to Baton helped, and neither was kept. **A second connection was tried on bare TCP only.** It would help at 20% on an older kernel, and would not keep P4 at 30%.
It was not built, since each link delivers in order: both ends would have to number, hold and reorder every message.

## Cost

A glitch on a lossy connection is noticed up to 3 s later. Linux does not raise the timeout again, so until that connection closes, it repeats about 1% of its segments in vain. Those don't count towards sickness.

## Review

A tester ran a light load beside a dead node and 20% of loss, and the longest wait was 0.9 s. Once the link was mended, no node stayed sick. A target with 20% of loss was still replaced. Cutting off the target just after another node's loss stalled I/O for 1.3 to 1.5 s, against 0.25 s otherwise, which is within the recorded cost. Nothing was found.

## A second look

Nothing more was tried or measured. At 30% each way, a segment and its acknowledgement both arrive 49% of the time. With timeouts that double from 200 ms, six failures in a row take 12.6 s, and one lone segment in 57 has those.
From 5 ms it takes eleven, or one in 1,600. So no single TCP connection keeps P4 under any steady load, as the bare runs show.

## After the changes to flow

The marked test waits for 15.1 s. One bare connection with such a kernel's timeouts had 9 to 27 s in the table above, so the wait is TCP's.
