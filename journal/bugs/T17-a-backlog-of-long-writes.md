# T17: a backlog of 1.5 GiB took 12 to 17 s, for lack of CPU

**Open.** Nothing was changed: only more speed would help.

## How it showed

Twelve disks held four writes of 32 MiB each while two nodes were down. After their return the last took 12 and 17 s. The outside check found it, on three cores that other runs saturated.

## Cause

Three replicas of that backlog are 4.5 GiB to receive, sum and write, which costs the six nodes 12 to 14 s of CPU in all. The same seed of `neighbours-held-long`, on a release build:

| Cores for the whole cluster and the checker | The longest stall, s | Those cores meanwhile | The agent's busiest thread waited for a core |
| --- | --- | --- | --- |
| 4 | 2.6 | Up to 90% busy | A third of the time |
| 1 | 9.9 | 100% busy, three quarters of it in the nodes | Nine tenths of the time |

The wait is in inverse proportion to the CPU, and with one core no time was idle. So no timer or credit held the writes back. Each is one run; the times are from the kernel's `schedstat`.

## Tests

`a_backlog_of_long_writes_is_served_in_time_by_nodes_that_share_one_core` is marked, and must fail. By itself its backlog took 10.6 s, so the verdict depended on the machine.
Now busy threads take most of that core for the first 10 s, as other runs did when the bug showed. The test then waits for the writes, so a hang or an error does not pass for T17.

## Review

A tester ran an earlier form of the test, and the backlog was not served in 10 s. It shows the stall, with two reservations. It may pass, and a debug build or other work on its core is enough to fail it. And it never waits for the writes, so a hang for good would pass for T17 too.

## A second look

Nothing more was tried. The backlog costs 10 s or more of CPU, so one core can't serve it in 10 s in any order. Only less work for each byte would help.

## After the changes to flow

The marked test took 23 s, on a debug build and a busy machine. Other threads have its core for the first 10 s, and the backlog costs 10 s or more of CPU after that. So it is within a fifth of what that core allows.
