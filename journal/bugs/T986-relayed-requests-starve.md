# T986: relayed requests starve

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

A host reached a busy target only through a follower. Its reads waited for far over 10 s.

## Cause

A target whose memory for requests is full makes direct hosts wait their turn, but drops what is relayed (`core/src/shard/mod.rs`). The host asks again each second, and gets in only by luck.

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Let relayed requests wait their turn too.

## Test

The case [`relayed_requests_starve`](../../crates/baton/tests/cases/relayed_requests_starve.py) shows it in some runs.
