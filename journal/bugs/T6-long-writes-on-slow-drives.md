# T6: writes of 32 MiB took 10 to 45 s on slow drives

Fixed for one such write, with flushes of up to 0.9 s. A longer queue of them stays a known bug.

## How it showed

With every drive late by 300, 400 and 500 ms, one such write took 10.9, 15.4 and 29 to 45 s, while the drives were mostly idle. The review of the host found it, and so did the outside check.

## Cause

To a sender, a drive that has become late looks like a queue, so [its credit](../../crates/core/src/flow/credit.rs) let the pieces go singly. It took seconds to measure its base again,
and believed none over 400 ms. A volume had at most 4 MiB in flight, and a commit held at most 4 MiB.

## Fix

A sender can't tell a late drive from a busy one, but the drive's own node can. [The log](../../crates/store/src/log/latency.rs) compares its last four commits: what each took, and what the whole node moved meanwhile.
If a commit of no bytes would still take 50 ms or more, and that is a third of some commit's time, the drives are *late*. Heartbeats and replies carry that latency.

- The credit of each path to late drives, and of each host's disk, is then up to three times what it last delivered. It grows less as round trips lengthen, and not at all
  beyond six times the latency, twice it and a second, or 3 s. It is withdrawn while heartbeats or pings take over 150 ms, which shows a narrow link.
- A volume whose majority needs late drives may have 15 MiB in flight, and a commit to them may hold 16 MiB. A shard's 32 MiB of log and of requests, and an agent's window, are as they were.

The report's fix was tried first: a base of up to 1 s, and 3 s before a path gives up on a write. It was not enough, and is not kept.

| In the simulator, s | The bare drive | Before | The report's fix | Now |
| --- | --- | --- | --- | --- |
| One write of 32 MiB, 250 ms late | 0.25 | 9.0 | 10.0 | 2.5 |
| 500 ms | 0.5 | 37 | 16 | 5.0 |
| 900 ms | 0.9 | over 60 | over 60 | 9.0 |
| Two, 500 ms | 0.5 | 48 | 24 | 8.0 |
| Four, 500 ms | 0.5 | | | **13.5** |
| One on each of two volumes, 400 ms and 100 MB/s | 1.1 | 17.9 | 16.7 | 6.3 |
| Four on each, 80 ms and 100 MB/s | 2.8 | 11.4 | 11.4 | 5.8 |
| One, 80 ms and 6 MB/s | 5.7 | 10.1 | 10.1 | 7.7 |
| One, 250 ms and 6 MB/s | 5.8 | 17.7 | 15.1 | **10.4** |
| 32 of 1 MiB, 500 ms | 0.5 | 30 | 16 | 6.0 |
| The same, 900 ms | 0.9 | over 60 | over 60 | **10.8** |
| 256 of 4 KiB, 900 ms | 0.9 | 12.6 | 12.6 | 5.4 |

The bare drive's time is worked out from the simulated drive's rule, for all of the requests at once.

| The outside check: the longest stall, s | Its floor | Before | Now |
| --- | --- | --- | --- |
| `long-writes` | 0.7 | 12.7 | 2.7 |
| `long-writes-own-switch` | | 12.1 | 4.7 |
| `long-writes-deep` | 1.0 to 2.7 | 23.9 | 3.0 |
| `long-writes-flush-400` | 0.7 | 20.7 | 8.7 |

Each is one run of a debug build, on a busy machine.

## What is left

A volume moves about 8 MiB in each flush, after four flushes or so in which its credit grows. A drive is also idle for its latency between one commit and the next.
So P4 still breaks if a volume has more queued than that carries in 10 s: the rows in bold. To close that gap, a node would hold each VM's whole queue in memory, and have several commits under way.

## Tests

These failed without the fix: `the_longest_write_is_answered_in_time_by_drives_that_take_500_ms`, `two_of_the_longest_writes_are_answered_in_time_by_drives_that_take_250_ms`,
and the rows above, which are in [`late_drives.rs`](../../crates/sim/tests/scenarios/late_drives.rs). They also check that no target changes, and that a neighbour is served.
`four_of_the_longest_writes_to_one_volume_end_in_time_on_drives_that_take_500_ms` is marked.

## Cost

- Heartbeats and replies have one more field.
- A small write beside long ones waits longer on late drives that are short of bandwidth too: 2.0 s in place of 0.9, at 250 ms and 6 MB/s.
- A failover on late drives has more to send again.

## Review

A tester cut the power of the target or of all nodes 24 times, during 32 MiB of writes to each of two volumes, on drives with flushes of 80 to 400 ms that forgot what was unflushed. No byte was wrong, and no process died. Two batches took 10.3 and 11.9 s in all, each with a power cut in the middle of it; the others took under 10 s. Those two were not looked into. Narrow links were not tried.

## A second look

Nothing more was tried. The bare drives need 0.5 to 5.8 s for the rows in bold, so these stalls are Baton's. At 8 MiB a flush, 128 MiB take 16 flushes or 8 s, and the growth of credit and the last commit take the rest. Only more throughput on late drives would help.

## After the changes to flow

The marked test still waits for 13.5 s, where the bare drives need 0.5 s. All the rest is Baton's, and no small change would end it.
