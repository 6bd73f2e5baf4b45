# L75: the end of a connection was taken for `finish`

## How it showed

A tester of admitted limits ran a case that the journal had listed. A VM had connections on two hosts, neither with libvirt.
The destination's older copy sent a write, which was held. The source wrote the same block, and its connection was deleted.
That call finished the migration, and the held write overwrote the acknowledged one (P9, O12).

## Cause

`check_finish` believed the caller if the source's agent had never seen libvirt. But an orchestrator ends a source's connections whenever the guest is inactive there, even if it ran on first.
[L63](../held-offers.md#what-went-wrong) and L65 had each narrowed that exception, and left it standing.

## Fix

There is no exception. If the source has written and has not let go, the call gets 409, which names `switch`, `finish`, `abort` and `hold_writes: false`.
The agent no longer needs to know whether its machine has libvirt, so that module and its file `libvirt-seen` are gone.
Either half is enough: a new controller refuses an old agent's "no hypervisor", and a new agent says "unknown", which an old controller refuses.

A host that dies outside a migration has written nothing since the offer, so its VMs are evacuated as before.

## Tests

`the_end_of_a_written_sources_last_connection_lets_no_stale_copy_write`.
`a_silent_source_that_has_written_is_not_taken_to_have_let_go` ended by asserting the bug, and now asserts the refusal.

## Cost

A caller of `/connections` with a busy guest and no libvirt must call `switch` or `finish` before it deletes the source's last connection.

## What a tester of the fix found

In 767 random races of writes, aborts and deletions, half of them over 0.2.0's nodes and agents, no stale write landed and none was lost.
