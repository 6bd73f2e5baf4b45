# W75: a call that had been given up brought a deleted snapshot back

## How it showed

A tester cut one controller off from the members. A client gave up a snapshot call there, repeated it at another, and deleted the snapshot. The first controller then took it anew.
A day's writes later, a call with that name would pass for a repeat, and be answered with the old data.

## Cause

A call that makes something looked at its caller only before it began, and not after its waits or in its later tries.

## Fix

It looks again just before it records a volume, a snapshot, an export, an attachment's disk or a connection. A snapshot looks once more before it orders its markers, in case the commit was slow.

For the others, a commit that is itself held up, through a repeat and a deletion, can still land. So can a call whose caller's going is hidden by a proxy, as the guide says.

## Tests

`a_call_whose_caller_hangs_up_while_it_waits_for_the_nodes_makes_nothing`, for a snapshot and a clone. The other three calls have none.

## Cost

A `poll` for each such call. One that is given up is now more often left undone.

## Review

A tester reran the first script twice, and it passes. About 5,300 calls that make volumes, clones, snapshots, exports, attachments, disks and connections were hung up on at random moments, and then repeated. Every repeat succeeded, each snapshot had the data that it should, and nothing was left over. With the nodes paused, a given-up export or clone made nothing. The other calls had been recorded before the hang-up, and were finished whole. By reading, the reconciler has no caller, so its work is never dropped. No break.
