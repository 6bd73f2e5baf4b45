# W950: three small wrong answers

## Status

The read-only mount is fixed. The other two are open.

## Who found it

A reviewer, by reading.

## How it showed

A guest that resets its vhost-user-blk disk and migrates, all within one stall, can read data that a write which it left behind then changes. A read-only publish is writable in kubelet's mount namespace. `baton_device_written_bytes` leaves out the zeros that are written to fresh slabs.

## Cause

The first is what remains of [W730](W730-a-read-passes-a-write-that-was-left.md): another host's agent knows nothing of that write (`host/src/vhost_user/device.rs`). For the second, a bind mount became read-only only after it had reached other namespaces. For the third, the store does not count an allocation, which may write zeros (`store/src/io.rs`).

## Fix

The mount is now made read-only before it is attached (`csi/src/node/mounts.rs`).

The first is open. A ring's stop would have to wait, and QEMU's monitor with it. The third is open too. A drive does not say how many zeros an allocation has written, and the count that the metric shows also tells a busy drive from a sick one.

## What it cost

Nothing.

## Tests

A step of `guest/kubelet.sh`, for the second. `a_guest_that_resets_its_disk_and_migrates_reads_what_its_stalled_write_leaves` shows the first, and is expected to fail. The third has no test.
