# H143: a source that dies in a migration can't be detached first

**Status:** fixed from version 21 if the guest has not arrived. The rest is [a limit](../../docs/LIMITS.md#waiting).

## How it showed

A tester of Cinder killed a source that had written during a live migration. Its attachment's deletion got 503 (O12).

## Cause

Nothing can say whether the destination's copy is stale, and the refusal guards a write (L75).

## Fix

None is safe while the destination has a guest. In each of these histories the source has written since `begin`, has not yielded, and is silent. So the logs, the catalog and the call are the same.

1. The guest arrived, and the source died before its agent had yielded.
2. The guest started at the destination, but the source's libvirt never heard so and resumed its own. That wrote, and then its host died.

A finish lets the stale copy of the second overwrite an acknowledged write (P9). An abort fails the writes of the first's only guest, for good.
To fence the source and answer 204 would leave them held, and the caller would think the migration done. The destination's libvirt says "running (migrated)" in both.

Deleting the destination's attachments first works, as does `baton migration finish`. Each is the caller's word on which history it is.

## Tests

`test_a_source_that_has_died_in_a_migration_is_detached`, and `a_source_that_dies_before_its_guest_has_arrived_is_fenced_and_its_migration_aborted`.

## What a reviewer found

The argument leaves out the commonest case, which the marked test stages: the source dies in pre-copy, and the destination has no guest. If its libvirt has no such domain, and its agent no client or held write, no stale copy exists. `check_finish` could ask that.

A second reading found that those signs prove too little. A stale QEMU has no connection after its agent restarts, until its next request. A device always has a client, and a QEMU outside libvirt has no domain.
Only libvirt's word that the destination's guest has ended would do, as in [L235](L235-a-dead-guests-write-that-looks-new.md). To pass that to a controller needs a new answer in the protocol, and the marked test has no such word.

## The fix for that case

Both readings had a finish in mind. An abort needs no proof, since it lets no write land. So the signs need only be good enough not to stop a guest.

If the source is silent, the controller asks the destination, before the fence and again after it. That says that it is vacant if the export has no client and is not from before the agent's start,
or if libvirt has told it that the guest on those devices has ended. The migration is then aborted, as if the destination's attachments had been deleted first. It needs version 21.

The call still gets 503 if the destination has a client, has restarted, or has devices whose guest never started. The first is [a limit](../../docs/LIMITS.md#waiting), by the argument above.
