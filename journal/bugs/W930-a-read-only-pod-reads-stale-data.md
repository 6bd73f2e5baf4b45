# W930: a read-only pod reads stale data

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

Two pods on one node shared a block claim, and one had it read-only. That one kept reading what it had first read, long after the other had saved newer data.

## Cause

A read-only pod gets a loop device, which has a page cache of its own, and kubelet keeps it open (`csi/src/node/mod.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Give the pod a coherent view, or refuse that mix with an event.

## Test

The cases [`read_only_pod_reads_stale`](../../crates/baton/tests/cases/read_only_pod_reads_stale.sh) and [`read_only_device_reads_stale`](../../crates/baton/tests/cases/read_only_device_reads_stale.py) are expected to fail.
