# L1301: a replay undoes an acknowledged write of another connection

## Status

Fixed for a guest's socket, where it was new. A block device's write is still done again after a crash, as is one of a client that dials again. By reading, that can undo another connection's write in the same way. No case shows it yet.

## Who found it

An independent tester.

## How it showed

A QEMU's long zeroing was under way. A second connection overwrote its first block, and was acknowledged. The agent was killed, and the next one replayed the zeroing. The block read 1, 0, 2 and then 0.

## Cause

The rule that keeps a replay harmless looked only at the same connection's record.

## Fix

Before a write is answered, the disk's other lasting connections mark their unanswered writes that overlap it (`Record::note_rival`). Such a record is not whole until those are answered, so a crash closes its connection, as in 0.4.0.

The tester proposed to hold the second reply instead. That would cover devices too, but one client would wait for another's slow or parked write, and the held replies would need a place in a handover. Closing a device's connection gains nothing, since the kernel resends.

## What it cost

A crash in that window pauses the guest. A write to a disk with several connections searches the lasting ones' unanswered requests. That was not timed.

## Tests

`a_record_is_not_whole_while_a_replay_would_undo_a_rivals_write`, and the case `replay_undoes_another_connections_write`.
