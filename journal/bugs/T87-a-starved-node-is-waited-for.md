# T87: after one short pause anywhere, a badly starved node stalls writes

## How it showed

A tester of the fixes paused one node for 1 s. Later another ran for only 2 ms in every 1.4 s, with 32 writes of 1 MiB in flight. They waited for up to 31 s, beside two healthy replicas.
Without the first pause they waited 0.3 s. It came with [T47](T47-a-shortage-that-goes-round.md)'s fix, and was never released.

## Cause

Neither [wait for starvation to pass](../remembering-starvation.md) looked at how long requests had waited.

- Peers allowed 2 s for each pause, however many came in a row.
- The shard excused itself for 30 s, unless one small request would take 3 s. A queue takes many turns.

## Fix

- A peer's pauses of 400 ms or more share an allowance of 3 s. The time between them refills it.
- The excuse ends once a VM's backlog and the shard's latency add up to 3 s. Requests already carry that backlog.

At first every long gap used up the allowance, and five targets left shards that were merely saturated, in [T41](T41-half-the-cpu-at-the-peak.md)'s test.
Sparing every overloaded peer undid the fix, since a starved shard with a new queue also calls itself overloaded. So a peer is spared only if it is overloaded, and neither suspect nor sick.

The tester's case, on real processes and a busy machine:

| Runs for, in every | Longest wait before | After, in three runs |
| --- | --- | --- |
| 2 ms, 1.4 s | 2.1 to 30.9 s, in six runs | 3.2 to 4.1 s |
| 0.3 ms, 0.3 s | 15.0 s, in one | 3.1 to 3.9 s |
| 2 ms, 0.5 s | Not run | 2.9 to 3.1 s |
| 2 ms, 1.8 s | Not run | 2.2 to 3.0 s |

## Tests

- In the simulator: `pauses_with_no_calm_between_them_are_not_waited_out` and `starvation_that_keeps_a_queue_waiting_is_not_waited_out`. Both fail without the fix.
- `starvation_is_excused_only_until_it_has_kept_a_queue_waiting`, for the monitor alone.

## Cost

A shortage that goes round, and keeps a VM's queue full for 3 s at each node, moves targets each time. No format or message has changed.

## What a tester of the fix found

A tester who had fifteen minutes for this and eleven other fixes could not break it, but saw one wait of 9.1 s.
