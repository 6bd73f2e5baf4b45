# L192: a rebuild soon after a new authority dropped schedules and standbys

A tester of the operator's tools found it. It was a gap in the fix of L81.

## How it showed

etcd stalled for 2.8 s, the authority was replaced, and the catalog was lost 20 s later. The rebuild recovered no schedule or standby, and said nothing (B15, O6).

## Cause

A rebuild passes over a deposit whose signer's authority is retired. Only a background round signed them anew, up to a minute later, and the retirement did not wait for it.

## Fix

An authority is retired only once a majority of the nodes holds each deposit under the next. The roster is sent anew first too. The background round wakes when its controller's certificate changes.

A forced retirement tries the same for 3 s, and then goes ahead, since a leaked key must not stay good. Nor may a rebuild believe what that key has signed.
So a rebuild that finds only such deposits says so, in its notes and in `status`, and falls back on an old catalog's rows as for version 19.

A deposit that a revoked controller has signed is still believed. It may be the only copy of a confirmed row, and that controller could sign under any name until the authority is replaced.

## Tests

`keys::an_authority_is_retired_only_once_the_nodes_have_the_schedules_under_the_next` and `keys::a_rebuild_tells_of_schedules_that_a_forced_replacement_has_voided`.

## Cost

An unforced replacement waits for a majority that can write. No format changes.

## What a tester of the fix found

Forced and unforced replacements around rebuilds went as the guide says.
