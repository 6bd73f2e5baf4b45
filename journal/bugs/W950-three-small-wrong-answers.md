# W950: three small wrong answers

## Status

Open, not yet attempted.

## Who found it

A reviewer, by reading.

## How it showed

A guest that resets its vhost-user-blk disk and migrates, all within one stall, can read data that a write which it left behind then changes. A read-only publish is writable in kubelet's mount namespace. `baton_device_written_bytes` leaves out the zeros that are written to fresh slabs.

## Cause

The first is what remains of [W730](W730-a-read-passes-a-write-that-was-left.md): another host's agent knows nothing of that write (`host/src/vhost_user/device.rs`). For the second, a bind mount becomes read-only only after it has reached other namespaces (`csi/src/node/mounts.rs`).

## Proposed fix

Make the mount read-only before it is attached, and count those zeros. For the first, a ring's stop would have to wait, and QEMU's monitor with it.

## Test

None. None of the three has been staged.
