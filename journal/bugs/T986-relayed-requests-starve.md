# T986: relayed requests starve

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

A host reached a busy target only through a follower. Its reads waited for far over 10 s.

## Cause

A target whose memory for requests was full made direct hosts wait their turn, but dropped what was relayed. The host asked again each second, and got in only by luck.

## Fix

Relayed requests have memory of their own, with an account for each volume. See [sharing a shard](../sharing-a-shard.md).

## What it cost

A shard may hold 32 MiB more while hosts are relayed. What a volume relays beyond its share is still dropped.

## Tests

The scenarios `relayed_reads_have_their_turn_at_a_target_that_is_full_of_writes` and `so_do_relayed_writes`, and the case [`relayed_requests_starve`](../../crates/baton/tests/cases/relayed_requests_starve.py).
