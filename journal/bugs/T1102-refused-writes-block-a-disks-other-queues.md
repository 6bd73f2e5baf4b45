# T1102: refused writes block a disk's other queues

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

On full nodes, three vhost-user-blk queues each held 128 writes of 512 bytes. A trim or an overwrite on the fourth waited 14 to 18 s with drives of 40 ms, and 7 s at 15 ms. With room it waited under 0.2 s.

## Cause

Each ring submits all of its held writes again each second (`host/src/vhost_user/ring.rs`), and other requests keep their place behind those. Each partial write costs a read, a refusal and a session of its own.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

While a ring lacks room, try only its first held write each second.

## Test

The case [`refusals_block_other_queues`](../../crates/baton/tests/cases/refusals_block_other_queues.py) is expected to fail.
