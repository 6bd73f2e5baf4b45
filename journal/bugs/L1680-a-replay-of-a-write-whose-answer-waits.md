# L1680: a replay undoes another connection's write, if its own answer was waiting

## Status

Open. It came with the fix of [L1301](L1301-a-replay-undoes-another-connections-write.md), and is in no release.

## Who found it

An independent tester, trying to break that fix.

## How it showed

A QEMU began a long zeroing, and then a small write that overlapped it in part. That write landed, and its answer waited behind the zeroing's. A second connection overwrote its other block, and was acknowledged. The agent was killed, and the next one replayed the small write over that.

## Cause

A write stops holding back others once the core has completed it (`host/src/frontend/mod.rs`). But it is replayed until its answer is in the connection's record.

## Fix

None was built. The write should hold back others until its answer is recorded.

## Tests

The case [`replay_undoes_a_write_past_a_held_answer`](../../crates/baton/tests/cases/replay_undoes_a_write_past_a_held_answer.py) is expected to fail.
