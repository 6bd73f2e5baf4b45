# L8: a call that its caller had given up ran late

## How it showed

A caller sent `DELETE /v1/volumes/disk` or a revert to a controller that was paused or cut off. It hung up, and repeated the call at another. A new volume took
the name, or the old one was written to. The first controller then carried out its copy, and erased that. A detach, a snapshot's deletion, a limit
and a write-off ran late in the same way. A late discard or salvage acted on whatever a later salvage had left.

The review that made the list found it.

## Cause

Every call looked its object up by name, afresh in each of its tries. Nothing asked whether the caller was still there.

## Fix

- A call can name the id, revision or generation that it means, and is refused with 409 `changed` otherwise. The command line always does.
- Whatever it leaves out is fixed when it first finds its object, and is kept through its own tries (`control/src/intent.rs`).
- The kernel is asked whether the caller's socket has closed: before any change begins, and again *after* the object has been read. So what a plain call acts on
  had that name while its caller was still waiting. No clock is involved.
- A discard checks the volume's row again after its survey, and a limit before it writes its label.

A plain call that a proxy or the network delivers late, on a connection that still seems open, can't be told from a new one. That is what the parameters are for.

## Tests

The two `…that_waited_in_a_frozen_controller…`, `stale_calls.rs`, and `a_write_off_that_was_given_up…` in `drives.rs`.

## Cost

Each such command makes one more `GET`. A plain call gets 503 if another changes its object while it runs. A caller that hangs up at once can no longer count on its
call being carried out. The volume's row has two more fields.

## Review

Each call was read for a pause between any two of its steps. On real processes, a revert, a deletion, a detach and a disk's removal were repeated with their first parameters:
at once, after a write by way of a connection, after the disk had come back, and on a namesake. Repeats succeeded, and the late ones got 409. Nothing was found.
Calls on drives, other than a write-off, and a node's removal take no parameters, and are guarded only by the caller's connection.
