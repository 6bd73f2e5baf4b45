# T16: nearly full nodes with slow flushes stalled writes

## How it showed

Three nodes were 88% full, and each flush took a second. The outside check saw waits of 13 to 20 s on busy cores, and under 4 s on idle ones.

## Cause

It was not the CPU itself. With idle cores, and durable writes that took 40 ms, the longest wait was 15.8 s. Busy cores had only made the checker's durable writes slow.

A nearly full node has short logs, so writes wait for each batch of write-back. [A batch](../../crates/store/src/io.rs) avoids a slow flush by making each write durable, if that is quicker.
It reckoned as if those went one after another, and so chose the flush unless a durable write took only a few milliseconds. Each few MiB of log then cost a second.

## Fix

A batch counts on up to 16 durable writes at a time. A drive may yet take them one by one, so after the time of one flush the rest of the batch is written plainly, and flushed.

| `nearly-full-long-flushes`, seed 89595661, for 60 s, with durable writes of 40 ms | Before | After |
| --- | --- | --- |
| The longest stall, s | 15.8 | 6.0 |
| Flushes on one node | 254 | 51 |
| Written, GB | 1.7 | 2.7 |

Each is one run. The scenario as it is, with durable writes of 1 ms, stalled for 3.2 s before the fix, on cores that it shared with a build.

## Tests

`write_back_makes_room_in_time_though_flushes_take_a_second_and_durable_writes_40_ms`: the log takes no write for 1.8 s, and for 3.5 s without the fix.

## Cost

On a drive that takes durable writes one by one, and whose flushes take over 200 ms, a batch may take longer than it did: by a flush, and the durable writes then in flight.
Where durable writes are as slow as flushes, a nearly full node still frees only one short log for each flush. That was not measured.

## Review

A tester read it: any plain write of a batch makes it flush all of its drives, and nothing is recorded before that. Two runs with flushes of 0.25 to 0.8 s and durable writes of 2 to 40 ms, one on nearly full nodes, had 27 power cuts of all nodes and matched a model of every byte. Whether a cut met a mixed batch was not observed.
