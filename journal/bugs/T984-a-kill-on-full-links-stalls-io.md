# T984: a kill on full links stalls I/O

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Every node's link was offered twice what it carries, and one node was killed. I/O stalled for up to 18 s, and 8 runs in 11 passed the limit. With no kill, waits were 5 to 10 s.

## Cause

Votes and heartbeats stand behind 4 MB of data in a socket (`core/src/flow/credit.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Keep less in the socket, so that they pass the data.

## Test

The case [`kill_on_full_links`](../../crates/baton/tests/cases/kill_on_full_links.sh) shows it in most runs.
