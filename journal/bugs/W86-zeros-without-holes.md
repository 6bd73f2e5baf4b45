# W86: zeros written with NO_HOLE gave up their space

## Status

Current.

## Problem

NBD forbids a hole where a client sets `NO_HOLE`. Baton trimmed there all the same. QEMU sets the flag unless it may unmap, and so does Linux for some of `mkfs`'s zeroing,
so allocating the whole range would make volumes thick.

## Options

- **A record that zeroes blocks and keeps their units.** It is as quick as a trim. But a block would have a third state, which pages, patches, fills, snapshots and block status must all carry, or a rebuild would free the space after all. It could work only after finalising.
- **The agent asks what is allocated, writes zeros there, and trims the rest.** Nothing else has to know. It costs one more round trip, and a write's time for the allocated part.

## Decision

The second, in `agent/disk/order/zeroing.rs`. The holes are trimmed and not skipped. So the whole range is fenced, ordered and marked as changed like any write, and a stale answer can't change what is read.

A hole is still not given space, as a thick disk would give it. Block status shows that.

## What went wrong

Nothing yet. A restore zeroed with `qemu-io`'s default, which is `NO_HOLE`, and now asks to unmap.
