# T1620: overlapping writes on two connections multiply the wait under overload

## Status

Open. It came with the fix of [L1301](L1301-a-replay-undoes-another-connections-write.md), and is in no release.

## Who found it

A developer, rerunning the case of [T1500](T1500-relayed-writes-collapse.md).

## How it showed

Guests kept overlapping writes in flight on two connections, to disks of 2 MiB, behind a queue of 2.8 s. With six hosts relayed, the longest wait rose from 4.2 to 4.4 s to 9.7 to 10.8 s, on debug builds. With none it rose from 4.9 to 7.6 s.

## Cause

Each write in a chain of overlaps waits for the earlier one's answer (`host/src/frontend/overlaps.rs`), and so stands in the target's whole queue once more.

## Fix

None was tried. File systems don't overlap their requests.

## Tests

The case [`overlapping_writes_multiply_the_wait`](../../crates/baton/tests/cases/overlapping_writes_multiply_the_wait.py) is expected to fail. With disks of 4 MiB it waited 13.7 and 17.5 s, on a debug build.
