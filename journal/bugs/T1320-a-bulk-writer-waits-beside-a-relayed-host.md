# T1320: a bulk writer waits for over 10 s in the case of relayed requests

## Status

Open, and not traced.

## Who found it

A developer, who ran the case of [T986](T986-relayed-requests-starve.md) on d5c917a0.

## How it showed

The relayed host's reads took 0.1 s, as they should. But two writes from a direct host waited for 10.5 s. That was one run of three, beside five other jobs on a busy machine. The others had 5.1 and 7.5 s.

## Cause

Unknown. It may be [T1210](T1210-a-deep-queue-of-large-writes-starves.md), or the accounts that [each host now has](../sharing-a-shard.md).

## Test

The case [`relayed_requests_starve`](../../crates/baton/tests/cases/relayed_requests_starve.py) shows it now and then, and has no mark.
