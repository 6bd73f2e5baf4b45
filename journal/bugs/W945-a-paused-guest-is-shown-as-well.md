# W945: a paused guest is shown as well

## Status

Fixed, but that the controllers keep a migrated guest's cause only in memory.

## Who found it

An independent tester.

## How it showed

`status` and `host resume` missed a guest that ENOSPC had paused, once it had been migrated. Nothing named a plain QEMU that an agent's absence of 35 s had paused. `why` did not say that a paused guest waited for room. `top` showed a vhost-user-blk guest's refused writes as quick ones.

## Cause

Without libvirt, the agent knew only of pauses by ENOSPC. `why` did not look at pauses. Each refused try of a vhost-user write counted as a write. And libvirt calls a guest that has arrived paused "paused (user)", whatever had paused it.

## Fix

- QEMU dials a crashed agent again only for a request. If it then sends none, it had given up, and its guest is named (`host/src/client/refusal.rs`). More patience was not chosen: QEMU would also wait that long to stop or quit once its export had ended.
- `why` names a guest that `status` does, and the full nodes.
- A write that waits for room counts once, from its first try (`host/src/frontend/roomless.rs`).

- From version 22, an agent also tells of each paused guest that has never written on its host. A controller names that guest if its last host has done so within 30 s (`control/src/members/paused_guests.rs`).

Only QEMU knows why a guest is paused, and the agent's read-only connection to libvirt may not ask. Naming every guest that arrives paused would be wrong for one that an operator has paused.

## What is left

The name is dropped if all controllers restart, or hear nothing of that guest for 30 s. It is also dropped at a destination that has no libvirt. `host resume` still resumes such a guest. The cause would have to go in the catalog, and there was no time for that.

## What it cost

Two comparisons for each request.

## Tests

The cases [`plain_guest_paused_unnamed`](../../crates/baton/tests/cases/plain_guest_paused_unnamed.sh), [`why_misses_a_paused_guest`](../../crates/baton/tests/cases/why_misses_a_paused_guest.sh) and [`top_counts_refused_writes`](../../crates/baton/tests/cases/top_counts_refused_writes.sh), `a_guest_whose_agent_outstays_the_reconnect_delay_is_paused_and_resumes_unharmed` and `a_write_that_lacks_room_waits_until_there_is_some`. The case [`moved_guest_stays_paused_unnamed`](../../crates/baton/tests/cases/moved_guest_stays_paused_unnamed.sh) has the migration. `a_guest_that_has_arrived_paused_is_still_named_once_all_controllers_have_restarted` shows the rest, and is expected to fail.
