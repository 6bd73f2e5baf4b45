# W113: a migration began, and was aborted unasked

## Status

Current. Fixed.

## Problem

Under power cuts, `begin` got 503 for 62 s, and then 200 with working exports. They closed 0.1 s later.

The reconciler aborts a migration whose row has no socket after 60 s. A beginning was decided in the catalog, by the commit of the socket.
Giving up was decided in the lead volume's log, by a `Withdraw`. Nothing ordered the two. Both wait for the same volume, so its return releases both at once.
The reconciler also read the row twice, and aborted even if the socket had arrived in between.

`no_repeat_begins_a_migration_that_the_reconciler_is_giving_up` delays the `Withdraw`, and gets the same answers from the old code.

## Options

| Option | Why not |
| --- | --- |
| Read the row once, or again before the withdrawal | The record can be delayed for any time after the check |
| `begin` looks at the lead before it answers | The same |
| `begin` refuses after 60 s too | The answer would rest on two controllers' clocks |
| Never give up | An abandoned `begin` would block its VM's attachment until an operator came |
| Mark the row first | Chosen |

## Decision

The reconciler marks the row as given up, in the transaction that saw no socket. A `begin` that is under way then fails to commit its socket, and starts again.
Any call that would advance a marked migration completes the abort, and `begin` answers 409 `aborted`.
The mark is `begun_ms = 0`. That needs no new format, and a controller of version 18 takes it for overdue. Such a controller still has the race itself.

The rule: **whoever undoes a call's work unasked first changes the row that the call must commit to succeed.** The other places were read against it:

| What is given up | What comes first |
| --- | --- |
| A connection's migration | The same mark |
| A pending snapshot | Its row is deleted, and only then its markers |
| A snapshot's export whose pins are refused | It leaves the snapshot's row, and only then is unpinned |
| A volume that can't be founded | Its row is deleted, and only then its replicas |
| A disk that is joining when its VM migrates | It is marked as leaving, and only then released |

Upkeep never gives up an attachment or a growth.

## What went wrong

"The lead's log decides" is right for a switch against an abort, and was applied to a race in which the log sees only one side.
No test reached the 60 s, and the simulator's controller has scripts of its own.
