# T47: targets move twice when a shortage of CPU goes slowly round the nodes

## How it showed

In [a run on a hundred nodes](../a-million.md), 1,414 targets left nodes outside the lost rack, and 29 moved twice. CPU was being stolen from them.

It shows on one machine too, with ten nodes in five racks and 120 volumes:

| Each rack in turn | Changes of target before the fix | The most for one volume |
| --- | --- | --- |
| Runs for 5 ms in every 100, for 4 s | 144 | 2 |
| Is stopped for 1 s | 142 | 3 |

The hundred nodes were not run again. Their long waits were in the VMs' queues, and are [T41](T41-half-the-cpu-at-the-peak.md).

## Cause

Nothing remembered that the last starved node had recovered by itself.

- Trouble counted as [going round](../starved-fleet.md) only if most peers had had it in the last 10 s. A slower round condemned each node in turn.
- A peer that had been silent for 120 to 400 ms was lost, however often such silences had proved to be pauses.
- A starved shard often blamed its drive or its link, since it sees their answers up to three turns late.

## Fix

A shard [remembers starvation](../remembering-starvation.md) for five to ten minutes. Meanwhile a lack of CPU must last 30 s to condemn it, and it waits up to 2 s for a silent peer.
The first starved node still loses its targets at once. The shards that take them have seen why, so they keep them.

## Tests

Each of these failed without the fix.

- In the simulator: `no_target_moves_twice_while_a_shortage_of_cpu_goes_slowly_round_the_racks`, `a_shortage_of_cpu_that_goes_round_moves_only_the_first_racks_targets` and `pauses_that_go_round_move_only_the_first_racks_targets`.
- On real processes: the workloads of `no_target_moves_twice_while_the_racks_are_starved_by_turns` and `…_paused_by_turns`.

`a_node_that_stays_starved_or_is_otherwise_sick_in_a_shortage_loses_its_targets_once` guards the other side.

## Cost

For up to ten minutes after starvation, a starved node keeps its targets for up to 30 s (but see [T87](T87-a-starved-node-is-waited-for.md)), and a failover from a silent node takes up to 2 s. A crash is noticed as quickly as before. No format or message has changed.
