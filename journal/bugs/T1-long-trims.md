# T1: one VM's long trims, or questions about block status, stalled its neighbours and moved their targets

## How it showed

A VM with dozens of snapshots kept many trims of 1 GiB in flight. Other volumes of its shards waited for 13 s, and their targets moved up to eleven times. The review of the host found it.

## Cause

Every budget counted bytes, and such a request has almost none. So a shard took thousands in one turn. Each went through every block of every layer, and meanwhile the shard sent no heartbeat.

## Fix

- The work is for each extent, and no longer for each layer and block: the index keeps which blocks of each layer are data, and answers in runs.
- A trim weighs as much as a write that takes as long: 256 KiB for 1 GiB. That holds in the agent's credit, in what a shard takes from hosts in a turn, and in appends. A question weighs as much as its longest answer.
- An append always has room for one entry that is no write. Otherwise a trim that outweighs a whole append would never be sent.

## Tests

`one_vms_long_trims_under_many_snapshots_cost_no_other_its_target_or_its_answers`, `one_vms_questions_about_block_status_cost_no_other_its_target_or_its_answers`, and
`a_shard_takes_only_a_turns_worth_of_long_trims_or_questions_at_once`, for a host that ignores its credit.

## Cost

32 more bytes of memory for each row above the bottom layer. Fewer long trims are in flight at once; their speed was not measured.

## Review

A tester kept 1,000 requests of 1 GiB in flight on a volume with 100 layers in every extent: trims, then block status, then `since`. A neighbour on the same shard waited 0.83 s, 0.03 s and 0.03 s at most, on a busy machine, and its target was the same afterwards. No break.
