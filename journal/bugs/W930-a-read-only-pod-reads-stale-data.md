# W930: a read-only pod reads stale data

## Status

Fixed.

## Who found it

An independent tester.

## How it showed

Two pods on one node shared a block claim, and one had it read-only. That one kept reading what it had first read, long after the other had saved newer data.

## Cause

A read-only pod gets a loop device, which has a page cache of its own, and kubelet keeps it open.

## Fix

The node's plug-in refuses to publish a block device read-only while it is published writable, and the other way round (`csi/src/node/sharing.rs`). Kubelet shows the reason as an event, and tries again. The plug-in goes by the table of mounts, so it also sees what an earlier release has published.

No coherent view is also read-only. Any device on top has its own cache, and dropping that at intervals would only shorten the error. The device itself is coherent, but only the container's cgroup would then keep the pod from writing.

## What it cost

Such a mix no longer starts, even if its reader uses `O_DIRECT`. Pods that run already are left as they are.

## Tests

The cases [`read_only_pod_reads_stale`](../../crates/baton/tests/cases/read_only_pod_reads_stale.sh) and [`read_only_device_reads_stale`](../../crates/baton/tests/cases/read_only_device_reads_stale.py), and both orders in `guest/kubelet.sh`.
