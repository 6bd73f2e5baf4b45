# W945: a paused guest is shown as well

## Status

Open, not yet attempted.

## Who found it

An independent tester.

## How it showed

`status` and `host resume` missed a guest that ENOSPC had paused, once it had been migrated. Nothing named a plain QEMU that an agent's absence of 35 s had paused. `why` did not say that a paused guest waited for room. `top` showed a vhost-user-blk guest's refused writes as quick ones.

## Cause

The agent goes by libvirt's reason for a pause, which a migration changes (`host/src/libvirt/rpc.rs`). Each refused try counts as a write (`host/src/vhost_user/ring.rs`). `why` does not look at pauses (`control/src/usage/verdict.rs`). QEMU gives up after the 30 s that Baton's own options set (`baton/src/hypervisor.rs`).

That comes from reading the code, and no fix has confirmed it.

## Proposed fix

Ask QEMU why it is paused. Count a request once, from its first try. Have `why` name pauses, and give QEMU more patience.

## Test

The cases [`moved_guest_stays_paused_unnamed`](../../crates/baton/tests/cases/moved_guest_stays_paused_unnamed.sh), [`plain_guest_paused_unnamed`](../../crates/baton/tests/cases/plain_guest_paused_unnamed.sh), [`why_misses_a_paused_guest`](../../crates/baton/tests/cases/why_misses_a_paused_guest.sh) and [`top_counts_refused_writes`](../../crates/baton/tests/cases/top_counts_refused_writes.sh) are expected to fail.
